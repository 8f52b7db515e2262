# ALTER TABLE checks the privileges of a rename late

**Found by** an independent comparison with MySQL 8.4.

**Symptom.** `ALTER TABLE ... RENAME` of a missing table gives 1146 instead of 1142 to an account that has `ALTER` but may not create the new table.

**Cause.** `AlterTableStatement` resolves the table before it authorizes the rename. `RENAME TABLE` has MySQL's order, and an existing table gets 1142.

**Fix.** It authorizes the rename first, at no cost.

**Test.** `DefinitionLockComparisonTest.alterTableChecksRenamePrivilegesBeforeExistence`.
