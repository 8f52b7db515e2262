# A plain query moved its transaction's snapshot

**Found by** an independent test of [the fix for `SKIP LOCKED`](skip-locked-misses-new-rows.md), which caused it. No release has it.

**Symptom.** A later query with ranges on two indexes saw commits after the snapshot. Beside writers, 3 of 1,001 transactions that only read got 1213.

**Cause.** `RangeSizeChoice` counts index entries with the policy `SKIP_LOCKED`, because such a scan is not certified. That policy had come to move the snapshot, which fails if an earlier read changes meanwhile.

**Fix.** A plain scan with that policy is only uncertified.

**Test.** `QueueWorkerLockTest.plainQueryWithAChoiceOfIndexesKeepsTheSnapshot`.

**Cost.** None is known. Speed was not measured separately; see [the cost of all fixes](../cost-of-fixes.md).
