# DDL behind a schema change ignores lock_wait_timeout

**Found by** an independent test of the operator's tools. Still open; no fix was tried.

**Symptom.** With `lock_wait_timeout = 1`, an `ALTER TABLE` waits for as long as another session's change of that table runs. MySQL 8.4 gives 1205, and so does
`LOCK TABLES` behind the same change.

**Cause.** `DefinitionContext.retryAfterPendingChanges` polls without a deadline.

**Test.** `DefinitionKnownIssuesTest.statementBehindASchemaChangeTimesOut`, which is expected to fail.
