# DDL behind a schema change ignored lock_wait_timeout

**Found by** an independent test of the operator's tools.

**Symptom.** With `lock_wait_timeout = 1`, an `ALTER TABLE` waited until another session's change of that table had ended. MySQL 8.4 gives 1205.

**Cause.** `DefinitionContext.retryAfterPendingChanges` had no deadline. The similar wait of `SET GLOBAL` had one.

**Fix.** It fails with 1205 once its sleeps add up to the timeout. The attempts do not count, because that of `CREATE TABLE ... SELECT` includes its query.

**Test.** `PendingChangeTest.ddlWaitsForAPendingChangeOnlyUntilItsTimeout` and `DefinitionKnownIssuesTest.statementBehindASchemaChangeTimesOut`.

**Cost.** A session with a short timeout now gets 1205 behind a long change, also the collation migration. The default is a year.
