# Queue workers with other locks deadlock

**Found by** the fix of [the same deadlock in a first statement](bug-queue-workers-deadlock.md).

**Symptom.** At `READ COMMITTED`, workers that have locked an unrelated row get 1213 from `ORDER BY id LIMIT 1 FOR UPDATE`. The cause also applies to `UPDATE ... LIMIT`, and to reads of several jobs.

**Cause.** A statement keeps the locks of its discarded executions, because the lock table can only release all locks of a transaction.

**Open.** No fix was tried. It needs a log command that releases single locks.

**Test.** An expected failure in `QueueWorkerLockTest`.
