# A READ lock on a child refuses writes of its parent

**Found by** an independent test of the [insert locks](read-committed-lock-misses-open-insert.md), before their release.

**Symptom.** After `LOCK TABLES parent WRITE, child READ`, an `UPDATE` or `DELETE` of the parent gets 1099 if the foreign key has a cascade. MySQL executes both.

**Cause.** The check for 1099 also covers the tables that a statement reaches only by a cascade.

**Fix.** The check skips those tables. The parent's `WRITE` lock already locks them exclusively. No cost is known. A `RENAME` of that parent, which rewrites the child's definition, still gets 1099.

**Test.** `DefinitionLockTest.parentIsWrittenWhileItsCascadeTargetIsLockedForReading`.
