# A rejected row took an insert lock

**Found by** an independent test of the [insert locks](read-committed-lock-misses-open-insert.md), before their release.

**Symptom.** At `READ COMMITTED`, locking statements got 3572 or 1205 for a row that was never inserted because of a duplicate secondary key, also with `IGNORE` or `ON DUPLICATE KEY UPDATE`.

**Cause.** The rollback of the row kept the claim of its primary key's insert lock.

**Fix.** A rollback removes the claims of the inserts that it undoes.

**Test.** `UncommittedInsertTest.readCommittedIgnoresARowThatWasRejectedAsADuplicate` failed before.

**Cost.** None is known. Speed was not measured separately; see [the cost of all fixes](../cost-of-fixes.md).
