# ADDTIME takes a conditional DATETIME as an interval

**Found by** an independent comparison with MySQL 8.4.

**Symptom.** If the second argument of `ADDTIME` or `SUBTIME` is an `IF` of DATETIME or TIMESTAMP columns, its time of day is used. MySQL gives NULL. The same holds for a DATETIME from a subquery or `INTERVAL` arithmetic.

**Cause.** `TimeFunctions.asAmount` takes the time of day of every temporal expression except a column. MySQL does so for `COALESCE`, but not for `IF`.

**Fix.** `TimeAmounts` finds the operands whose date MySQL keeps, also in each branch of `IF` and `CASE`, and the binder makes them NULL. [Earlier stored expressions](cast-pads-conditional-branch.md) keep their values.

**Still open** is the opposite difference, `addtime_rejects_aggregated_datetime`: `ANY_VALUE` and `MAX` are bound like a column. No fix was tried for that.

**Tests.** `conditionalWithADateIsNotATimeInterval` and `computedDateTimeIsNotATimeInterval` in `QueryComparisonTest`. For the open case, `SqlKnownIssuesTest.aggregatedDateTimeIsATimeInterval`.

Cost: a query does not read an earlier functional index with such a call, until it is created again.

## Closed

A second argument with a date is error 1235 unless it is a column, a literal or a placeholder. So is a DATE column beside a time. `TimeAmounts` is deleted. See [the table of refusals](../refused-operands.md), and `OperandComparisonTest`.
