# A queue worker fails after an insert before its job

**Found by** an independent test of [the fix for queue workers](queue-workers-deadlock.md). The bug is older.

**Symptom.** At `READ COMMITTED`, a worker locks a job with `ORDER BY id LIMIT 1 FOR UPDATE`. If a job with a lower id then commits, its next statement or commit gets 1213.
That happened 14 times for 1,666 jobs, without faults. MySQL 8.4 lets it commit.

**Cause.** The scanned range is certified but not locked, like [an absent key](read-committed-lock-fails-for-new-row.md).

**Open.** No fix was tried, because both known ones break a guarantee. A lock on the range would block inserts at this level. Omitting its certification
[allowed write skew among locking reads](../locks-in-the-log.md#what-failed).

**Test.** An expected failure in `QueueWorkerLockTest`.

**Closed** in 0.4.0. As in MySQL, what a locking read passes over at `READ COMMITTED` is current for its statement, and is not certified afterwards. That includes rejected rows [without a lock](../independent-test-of-locks.md),
since a job that is reset fails a worker just like a new one. It gives up the absence of phantoms among locking reads at this level. An autocommit statement still certifies them. `ReadCommittedGapTest`.
