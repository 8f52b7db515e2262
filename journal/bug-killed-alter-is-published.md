# A killed ALTER TABLE is published

**Found by** an independent test of DDL. **Open**; no fix was tried.

**Symptom.** An `ALTER TABLE` had copied its rows, and waited for 10 s behind a `DROP TABLE` that waited for a row lock. `KILL QUERY` did not end it, and it
succeeded after the lock's release. Killed after 0.2 s, it got 1317, but also only after that release.

**Cause.** A cancellation is a catalog edit, so it waits for other DDL. `SchemaChangeRecovery` takes over a change without progress, and its publication usually precedes the cancellation.

**Test.** `DefinitionKnownIssuesTest.killCancelsAChangeThatWaitsForOtherDdl`. It first asserted only error 1317, and passed in one of two full runs, when the cancellation came first.
It now also requires that the statement ends before the lock's release, which does not depend on that order.
