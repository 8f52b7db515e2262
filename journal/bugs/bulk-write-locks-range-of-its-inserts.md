# A bulk write locked the range of its inserts

**Found by** an independent test of the [insert locks](read-committed-lock-misses-open-insert.md), before their release.

**Symptom.** Beside an open `INSERT ... SELECT` of 6,000 rows, or an `UPDATE` of an indexed column of 5,899 at `READ COMMITTED`, an unrelated insert got 1205. Two such inserts could deadlock.

**Cause.** Its [insert locks](large-insert-does-not-exclude.md) filled the request. Its plain reads were added afterwards, so the request became one range for each index.

**Fix.** The plain reads are counted first.

**Test.** `UncommittedInsertTest.largeInsertFromAQueryDoesNotLockTheRangeOfItsKeys` failed before.

**Cost.** None is known. Speed was not measured separately; see [the cost of all fixes](../cost-of-fixes.md).
