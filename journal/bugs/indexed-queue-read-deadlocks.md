# Workers of an indexed queue deadlock

**Found by** an independent test of the insert locks. A second test found the cause.

**Symptom.** At `REPEATABLE READ`, six workers whose first statement took a job by a secondary index, beside two or four producers, got 1213 for a lock cycle in 2 of 6 runs,
once 133 times for 213 jobs. Release 0.2.0 did in 4 of 4 runs, and MySQL not in its one run. Two workers and two producers suffice, also at `SERIALIZABLE`.

**Cause.** One worker sees an empty queue, and waits for the index range behind two uncommitted inserts. After the first commits, another worker locks that row, because a request
takes its locks in key order, and then waits for the range too. The first worker gets the range, executes again, and needs the row. InnoDB locks the index entry before the row.
[The release of obsolete locks](queue-workers-deadlock.md) does not apply to a read that locks a range.

**Fix.** The first worker releases its [provisional locks](later-queue-read-deadlocks.md), and so the range, before it waits for the row.

**Test.** `QueueWorkerLockTest.workersOfAnIndexedQueueDoNotDeadlock`.

**Cost.** None is known. Speed was not measured separately; see [the cost of all fixes](../cost-of-fixes.md).
