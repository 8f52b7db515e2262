# ADDTIME takes a conditional DATETIME as an interval

**Found by** an independent comparison with MySQL 8.4. **Open**; no fix was tried.

**Symptom.** If the second argument of `ADDTIME` or `SUBTIME` is an `IF` of DATETIME or TIMESTAMP columns, its time of day is used. MySQL gives NULL. The same holds for a DATETIME from a subquery or `INTERVAL` arithmetic.

**Cause.** `TimeFunctions.asAmount` takes the time of day of every temporal expression except a column. MySQL does so for `COALESCE`, but not for `IF`.

**Test.** `SqlKnownIssuesTest.conditionalWithADateIsNotATimeInterval` and `computedDateTimeIsNotATimeInterval`.
