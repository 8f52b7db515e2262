# A killed ALTER TABLE is published

**Found by** an independent test of DDL.

**Symptom.** An `ALTER TABLE` had copied its rows, and waited for 10 s behind a `DROP TABLE` that waited for a row lock. `KILL QUERY` did not end it, and it
succeeded after the lock's release. Killed after 0.2 s, it got 1317, but also only after that release.

**Cause.** A cancellation is a catalog edit, so it waits for other DDL. `SchemaChangeRecovery` takes over a change without progress, and its publication usually precedes the cancellation.

**Fix.** From cluster version 4, a cancellation first stores its error in the change's `Progress`, which needs no catalog edit. Every batch and publication reads that record.
A killed statement waits 1 s for the edit that discards the target, and then leaves it to `SchemaChangeRecovery`. Until then, writes ignore violations of the target.

**Cost.** One more commit for each cancellation. The small `Progress` record of a change that its session has left stays stored, as after a node's failure.

**Test.** `DefinitionLockTest.killCancelsAChangeThatWaitsForOtherDdl`. It now lets real time pass after the `KILL`, since the interruption is polled in real time, and also checks the final definition.
