# A write that is queued across a table copy deadlocks

**Found by** an independent test of [the fix for table copies](table-copy-releases-row-locks.md). That fix caused it, and stays because it ended a wrong answer.

**Symptom.** `UPDATE ... WHERE id IN (7, 8, 9)` waits for row 7 during a copy. A transaction that then locks rows 8 and 9 in that order gets 1213. MySQL 8.4 has no deadlock.
Transactions of one row got it 3 times in 491, beside 17 copies.

**Cause.** The write gets all its locks in the former keyspace, and keeps them while it executes again and waits in the new one.

**Fix.** A statement releases its [provisional locks](later-queue-read-deadlocks.md) when it finds its definitions outdated.

**Test.** `TableCopyLockTest.writeQueuedAcrossCopyDoesNotDeadlock`.

**Cost.** None is known. Speed was not measured separately; see [the cost of all fixes](../cost-of-fixes.md).
