# A rename to an empty name locked all tables

**Found by** an independent test of DDL. No release has it.

**Symptom.** Under a `WRITE` lock, a rename to an empty database and table name failed. Reads of other tables then waited for `UNLOCK TABLES`.

**Cause.** [The rename locks its new name](rename-releases-table-lock.md) before that is validated, and the empty name stands for all tables.

**Fix.** The name is validated first.

**Test.** `LockedRenameTest.renameToAnEmptyNameDoesNotLockAllTables`.

**Cost.** None is known. Speed was not measured separately; see [the cost of all fixes](../cost-of-fixes.md).
