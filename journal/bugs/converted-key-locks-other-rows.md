# Locks cover other rows after a key is converted

**Found by** an independent test of [the undone wait for row locks](primary-key-change-locks-free-rows.md).

**Symptom.** A transaction holds row 10, and another session changes the primary key from `INT` to `DECIMAL(10,1)`. `SKIP LOCKED` then skips the free row 1.
A new first `ENUM` member does the same. After a change to or from `VARCHAR`, a range lock can cover every row.

**Cause.** `StorageAssignment` records the former keyspace although its keys are converted, so statements compare their new key bytes with locks on old ones.

**Open.** Recording no former keyspace for a converted key passed this test, and was undone: `FOR UPDATE` of the whole table then no longer waited for the holder of one row.
Two holders are worse than a skipped row. A complete fix has to compute each row's former key, as for [new keys](new-key-ignores-row-locks.md).

**Test.** `TableCopyLockTest.lockCoversNoOtherRowAfterConversionOfPrimaryKey`.

## Closed

The publication [waits for row locks](../publication-waits-for-row-locks.md), and former keyspaces are gone. No lock is compared with converted keys any more.

**Test.** `TableCopyLockTest.waitingChangeHidesNoFreeRow`.
