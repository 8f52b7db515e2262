# The queries of a procedure locked rows and failed with 1213

**Found by** an independent test (`read_only_call_locks_rows_and_fails`). A report in a read-only transaction stopped a sale.

**Cause.** Every `CALL` is planned as a write, and all its statements had that lock policy. A write locks its plain reads above 1,000 rows, and needs their latest versions at `REPEATABLE READ`.

**Fix.** In an open transaction each statement of a segment reads under its own policy, and a segment without writes is validated as a query. One that would lock the rows of its queries ends before that statement. At `REPEATABLE READ` the plain `SELECT` statements of a procedure are therefore no longer certified, like those of a client.

**Test.** `queryOfAProcedureLocksNoRow` and `queryOfAProcedureReadsTheSnapshotAtRepeatableRead` in `CallRepetitionTest`.
