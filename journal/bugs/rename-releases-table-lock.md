# A renamed table lost its lock

**Found by** an independent test of the core.

**Symptom.** After `LOCK TABLES a WRITE` and `RENAME TABLE a TO b` or `ALTER TABLE a RENAME TO b`, other sessions wrote `b`. MySQL 8.4 keeps the lock.

**Cause.** A table lock is a record under the table's name, which the rename did not change.

**Fix.** The holder first locks the new name, at the cost of one commit. Both names stay locked until `UNLOCK TABLES`, even if the rename fails,
so another session's `CREATE TABLE` under either waits. No format changes.

**Test.** `LockedRenameTest`.
