# ADDTIME keeps the date of a text parameter

**Found by** an independent test of the fixes of queries and of the follower.

**Symptom.** For the text `'2026-01-02 03:04:05'` and one hour, `ADDTIME(?, time)` gives `2026-01-02 04:04:05`, and MySQL `04:04:05.000000`.
As the amount of another `ADDTIME` it gives NULL. Release 0.2.0 has the bug.

**Cause.** MySQL converts that parameter to TIME. [The fix for nested calls](nested-addtime-of-parameter-is-null.md) covers only parameters of a temporal type.

**Fixed in part.** A placeholder with a date as the second argument gives NULL, or a number of days if it is a DATE and the result a time. With any placeholder there, the result has six fractional digits.

**Open.** Two fixes of the first argument failed. Converting it to TIME made `SUBTIME` across midnight negative, and `CONCAT` lost the date. A sum of type TIME whose text has the date
[broke comparisons](addtime-parameter-compares-with-today.md), and was undone.

**Tests.** `parameterWithADateIsTheTimeIntervalOfMySql` in `ConversionComparisonTest`. Its `additionToAParameterIsATimeWhoseTextHasTheDate` and `sumOfADateParameterIsNotATimeInterval` are expected to fail.

## Closed

A first argument that is a placeholder with a date is error 1235. `CAST(? AS DATETIME)` works. See [the table of refusals](../refused-operands.md), and `OperandComparisonTest`.
