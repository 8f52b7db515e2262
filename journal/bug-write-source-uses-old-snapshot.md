# A write reads its other tables at the old snapshot (open)

**Found by** an independent test of the core.

**Symptom.** At `REPEATABLE READ`, another session books a seat after a transaction's first read. Its `INSERT ... SELECT ... WHERE NOT EXISTS` books the seat again, where MySQL 8.4 inserts nothing.
`UPDATE` with a join or subquery stores outdated values, and `DELETE ... WHERE id NOT IN (SELECT ...)` deletes a row that MySQL keeps.

**Cause.** The tables that a write does not change get plain reads, which this level does not certify. InnoDB reads their latest rows with shared locks.

**Open.** No fix was tried.

**Test.** `MissingLockKnownIssuesTest.subqueryOfAnInsertSeesACommitAfterTheSnapshot`, expected to fail.
