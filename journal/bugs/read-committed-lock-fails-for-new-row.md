# A repeated locking read at READ COMMITTED fails for a new row

**Found by** a developer, and confirmed by an independent test of the router.

**Symptom.** At `READ COMMITTED`, `FOR UPDATE` by a unique key finds no row. Another session inserts it, and the same read gets 1213, also with `SKIP LOCKED` or `NOWAIT`, and without a router or fault. MySQL 8.4 returns the row.

**Cause.** `IndexScan.readPoint` [certifies](../locks-in-the-log.md) the absent key without locking it. The second read needs a newer snapshot, on which the first would have had another result.

**Fix.** `SKIP LOCKED` no longer certifies an absent key, like its scans.

**Remains.** Other locking reads, for which no answer keeps all guarantees. The insert must not wait at this level. Returning the row is then a phantom among locking reads,
which the [isolation levels](../../docs/guarantees.md#isolation-levels) exclude, and omitting it misses an acknowledged commit.

**Test.** `QueueWorkerLockTest.skipLockedReturnsAJobThatWasAbsentAtAnEarlierRead`, and the expected failure `LockConflictKnownIssuesTest.readCommittedLocksARowThatWasAbsentAtAnEarlierRead`.

**Cost.** None is known. Speed was not measured separately; see [the cost of all fixes](../cost-of-fixes.md).

**Closed** in 0.4.0. An absent key is [no longer certified](queue-worker-fails-for-lower-insert.md) at this level. The loser of a get-or-create therefore gets 1062 instead of 1213.
