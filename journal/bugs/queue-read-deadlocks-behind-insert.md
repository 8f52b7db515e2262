# A first queue read deadlocks while it waits for an insert

**Found by** an independent test of [the fix for queue workers](queue-workers-deadlock.md).

**Symptom.** At `READ COMMITTED`, a worker waits for a job that another finishes, and then for the uncommitted insert of a lower id. The inserter gets 1213 if it locks the finished job.
MySQL 8.4 has no deadlock. Under load, first reads deadlocked 14 times for 4,127 jobs, probably for the same reason.

**Cause.** `awaitInserts` precedes the release of obsolete locks in `TransactionLocks`.

**Fix.** The wait for an insert releases the statement's [provisional locks](later-queue-read-deadlocks.md).

**Test.** `QueueWorkerLockTest.inserterLocksTheFinishedJobOfAWaitingQueueRead`.

**Cost.** None is known. Speed was not measured separately; see [the cost of all fixes](../cost-of-fixes.md).
