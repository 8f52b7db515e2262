# A large locking read released rows that it had returned

**Found by** an independent test of [the fix for queue workers](queue-workers-deadlock.md), which caused it. No release has it.

**Symptom.** At `READ COMMITTED`, a first `FOR UPDATE` of 12,000 rows waited for a commit that made one more row match. Others could then lock and update the 12,000.

**Cause.** Above 10,000 locks, a request omits those that are held. The test for obsolete locks got that remainder, found no held lock in it, and released all.

**Fix.** It tests all accesses of the statement.

**Test.** `QueueWorkerLockTest.restartKeepsLocksThatExceedOneRequest`.

**Cost.** None is known. Speed was not measured separately; see [the cost of all fixes](../cost-of-fixes.md).
