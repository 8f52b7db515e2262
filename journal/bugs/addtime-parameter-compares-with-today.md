# ADDTIME of a parameter is compared as a time of today

**Found by** an independent test of the [fix of that function's type](addtime-keeps-date-of-text-parameter.md), which caused it.

**Symptom.** With DATETIME parameters of a past day, `ADDTIME(?, duration) < ?` and `ADDTIME(?, duration) BETWEEN ? AND ?` are false where they are true in MySQL 8.4.
So is `BETWEEN` with text parameters or literals. A `DELETE` with `NOT BETWEEN` removed a row that MySQL keeps. `ADDTIME(CAST(? AS DATETIME), duration)` is right.

**Cause.** The sum is a TIME, which gets today's date beside a DATETIME. The results of MySQL suggest that it converts the other parameter of `<` to TIME, and compares the text of the sum in `BETWEEN` and `IN`.

**Fix.** The change of the type was undone. It reproduced MySQL's loss of the date in most other uses, but broke comparisons that work on MySQL and had worked here.

**Test.** `ConversionComparisonTest.sumOfAParameterIsComparedWithItsDate`.

**Cost.** The earlier bug is open again.
