# A statement that names a missing table does not commit implicitly

**Found by** an independent test of clients.

**Symptom.** After error 1146 or 1054 of `CREATE VIEW` or `CREATE TABLE ... SELECT`, or 1146 of `LOCK TABLES`, a `ROLLBACK` undoes the earlier writes. MySQL 8.4 has committed them.

**Cause.** The plan says whether a statement commits first, and these statements failed while they were planned.

**Fix.** The planner marks such an error as `ImplicitCommitException`, and the session commits before it reports it. Errors that MySQL's parser reports,
such as 1046 and 1066, do not commit. They are recognized by their code, so 1426 of `NOW(9)` does not commit either, although it does in MySQL. No format changes.

**Test.** `WriteDifferentialTest.failedStatementCommitsImplicitlyAsInMySql`.

**Cost.** Such a statement now waits for a commit, and a later `ROLLBACK` undoes nothing. Speed was not measured separately; see [the cost of all fixes](../cost-of-fixes.md).
