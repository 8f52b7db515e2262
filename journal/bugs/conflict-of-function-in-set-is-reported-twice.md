# The conflict of a function was reported twice

**Found by** an independent test (`conflict_of_function_in_set_is_reported_twice`). After 1213 from `SET @n = get_sold()`, the next statement got another 1213, even `BEGIN`.

**Cause.** Clients may ignore the error of a statement without tables, so such an error leaves the transaction aborted until its next use. `Plan.canFailTransaction` counted only
the tables that a statement names itself. That became visible when [`SET` and `DO` began to conflict](set-subquery-reads-snapshot.md).

**Fix.** It also counts the tables of the statement's stored programs, in any kind of statement.

**Test.** `ExpressionReadTest.conflictInAFunctionIsReportedOnce`.
