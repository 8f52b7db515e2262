# Queue workers with other locks deadlock

**Found by** the fix of [the same deadlock in a first statement](queue-workers-deadlock.md).

**Symptom.** At `READ COMMITTED`, workers that have locked an unrelated row get 1213 from `ORDER BY id LIMIT 1 FOR UPDATE`. The cause also applies to `UPDATE ... LIMIT`, and to reads of several jobs.

**Cause.** A statement keeps the locks of its discarded executions, because the lock table can only release all locks of a transaction.

**Fix.** From cluster version 4, a request lists the locks that only discarded executions of its statement have taken. When it first waits, or ends without a wait, the lock table releases
those that cover no lock that the request has passed.

**Test.** `QueueWorkerLockTest`. `UpsertLockTest` shows a deadlock of upserts that had the same cause.

**Cost.** A new type of lock command, and no further round. A statement keeps such locks if it causes a replay, streams its result, or exceeds 10,000 locks.
