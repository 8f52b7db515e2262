# ALTER TABLE with a LOCK clause stops waiting for row locks

**Found by** an independent test of the fixes of sessions. Still open; no fix was tried.

**Symptom.** A transaction holds a row lock for 9 s. `ALTER TABLE ... LOCK=SHARED` succeeds before it ends, and after a conversion of a column its `COMMIT` gets 1213. MySQL 8.4 waits, and both succeed.
So does BlipDB if the holder commits after 1 s.

**Cause.** The change is pending [while it waits](locked-alter-fails-row-lock-holder.md), and commits no batch. After 3 to 6 s `SchemaChangeRecovery` takes it for abandoned, and completes it without a lock.
The waiting session would have to record progress.

**Test.** `DefinitionLockTest.alterTableWithALockWaitsForARowLockUntilItsTimeout`, which is expected to fail.

## Closed

The change becomes pending only [with its lock](../publication-waits-for-row-locks.md), so there is nothing to take over while it waits.

**Test.** `LockingChangeTest.changeDoesNotStartBeforeAnEarlierWriterEnds` and `TableCopyLockTest.changeTimesOutAndLeavesTheTableUnchanged`.
