# A nested ADDTIME of a parameter is NULL

**Found by** an independent test of the fixes of queries.

**Symptom.** With a server-side statement and a `Timestamp` parameter, `TIMESTAMP(day, ADDTIME(?, '01:00'))` is NULL. MySQL uses the parameter's time of day.

**Cause.** Since [the fix of computed amounts](addtime-accepts-conditional-datetime.md), the date of a nested `ADDTIME` or `SUBTIME` makes it an invalid amount. For MySQL, that of a placeholder is a time.

**Fix.** `TimeAmounts` leaves out such a call if its first argument is a placeholder.

**Tests.** `FunctionParameterComparisonTest.timeThatIsComputedFromADateTimeParameterIsAnInterval`.

Cost: as before that earlier fix, a DATE parameter counts as midnight there, where MySQL gives NULL. That is part of [an open bug](addtime-keeps-date-of-text-parameter.md).
