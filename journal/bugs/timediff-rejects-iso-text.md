# TIMEDIFF of text with a T and a DATETIME is NULL

**Found by** an independent test of the [fix of text with a T](iso-datetime-text-is-misread.md).

**Symptom.** `TIMEDIFF('2026-03-04T05:06:07', sold_at)` is NULL for a DATETIME column, also if the text is a parameter or a column. MySQL 8.4 gives the difference. Release 0.2.0 has the bug.

**Cause.** `TimeFunctions.bindDifference` reads each argument by itself, and takes this text for a time. MySQL reads it as a date if the other argument is a DATETIME.

**Fix.** Beside a value with a date, text with a `T` is read as a date. Stored expressions of earlier releases keep their results.

**Tests.** `ConversionComparisonTest.textBesideADateTimeHasTheTimeDifferenceOfMySql` and `GeneratedTextTest.onlyAnEarlierColumnKeepsAChangedConversion`.

**Cost.** Queries do not use an earlier functional index on `TIMEDIFF` of text and a date until it is created again.
