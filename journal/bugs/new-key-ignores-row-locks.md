# Row locks do not exclude through a key that was added, dropped or converted

**Found by** an independent test of the core, with [the same fault of every table copy](table-copy-releases-row-locks.md).

**Symptom.** An open transaction's row can be locked again after `MODIFY id VARCHAR(10)`, and its value inserted again after `ADD UNIQUE`. One transaction gets 1213 later; the stored data stays right.

**Cause.** A lock has only the bytes of its key. The new key has other bytes, or no former keyspace.

**Open.** A publication that waits for the row locks was built, and [undone](primary-key-change-locks-free-rows.md). Statements would have to compute each row's former keys instead.
Only its own node knows the values of an uncommitted row, so for an added key either the change or unrelated inserts would have to wait for open writers.

**Test.** Two expected failures in `TableCopyLockTest`.

## Closed

The publication [waits for row locks](../publication-waits-for-row-locks.md), and former keyspaces are gone. So does dropping an index.

**Test.** `changeOfAKeyWaitsForTheHolder` and `addedUniqueKeyCoversAnOpenInsert` of `TableCopyLockTest`.
