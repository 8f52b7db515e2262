# ADDTIME keeps the date of a text parameter

**Found by** an independent test of the fixes of queries and of the follower.

**Symptom.** For the text `'2026-01-02 03:04:05'` and one hour, `ADDTIME(?, time)` gives `2026-01-02 04:04:05`, and MySQL `04:04:05.000000`.
As the amount of another `ADDTIME` it gives NULL. Release 0.2.0 has the bug.

**Cause.** MySQL converts that parameter to TIME. [The fix for nested calls](bug-nested-addtime-of-parameter-is-null.md) covers only parameters of a temporal type.

**Fix.** Unless that placeholder is a DATE, the result is the time of day of the sum. MySQL still shows the date if the result is read as a string, which `TimeWithDateText` reproduces.
A placeholder with a date as the second argument gives NULL, or a number of days if it is a DATE and the result a time. With any placeholder there, the result has six fractional digits.

**Rejected.** Converting the parameter to TIME before the addition: `SUBTIME` across midnight became negative, and `CONCAT` lost the date.

**Tests.** `additionToAParameterIsATimeWhoseTextHasTheDate` and `parameterWithADateIsTheTimeIntervalOfMySql` in `ConversionComparisonTest`.

**Cost.** An application that relied on the date needs `ADDTIME(CAST(? AS DATETIME), time)`, as on MySQL.
