# The conditions of a procedure read an old snapshot

**Found by** an independent test (`procedure_condition_reads_old_snapshot`), before any release had the bug. At `REPEATABLE READ`, `IF NOT EXISTS (SELECT ...) THEN INSERT` sold a seat twice. MySQL sells it once.

**Cause.** The fix of [the locking queries](read-only-call-locks-rows-and-fails.md) gave the lock policy of a query to every statement that does not write. In InnoDB only a `SELECT` statement reads the snapshot.
The expressions of `IF`, `CASE`, loops, `SET`, `DECLARE`, `DO` and `CALL` lock and read the latest rows.

**Fix.** At `REPEATABLE READ` those have the lock policy of a write, in a segment and as standalone statements. So their reads are current and certified, and are locked above 1,000 rows.

**Test.** `ProcedureExpressionReadTest`.
