# A replay at READ COMMITTED waited for a later insert

**Found by** an independent test of the [insert locks](read-committed-lock-misses-open-insert.md), before their release.

**Symptom.** `COMMIT` got 1213 although no result had changed, while another transaction had an uncommitted row in a range that this one had scanned. MySQL commits.

**Cause.** Only the replay of a move ignored insert locks. Any other waited for them, timed out or deadlocked, or failed its `NOWAIT`.

**Fix.** Every replay ignores them.

**Test.** `UncommittedInsertTest.replayDoesNotWaitForALaterInsert` failed before.

**Cost.** None is known. Speed was not measured separately; see [the cost of all fixes](../cost-of-fixes.md).
