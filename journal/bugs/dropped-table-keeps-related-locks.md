# A dropped table keeps the locks of its related tables

**Found by** an independent test of the [insert locks](read-committed-lock-misses-open-insert.md), before their release.

**Symptom.** After `LOCK TABLES child WRITE; DROP TABLE child`, another session's write of the parent gets 1205. MySQL releases all locks with the last named table.

**Cause.** `DROP TABLE` releases no table lock. That matters since a lock [extends through foreign keys](table-lock-deadlocks-through-foreign-key.md).

**Fix.** `TableLocks.recordDrop` releases all locks with the last named table. No cost is known.

**Test.** `DefinitionLockTest.dropOfTheOnlyLockedTableUnlocksItsParent`.
