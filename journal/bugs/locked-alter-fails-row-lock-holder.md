# ALTER TABLE with LOCK=SHARED failed an open writer

**Found by** an independent test of the core, as lock cycles in its histories with DDL.

**Symptom.** A transaction locked or updated a row, and `ALTER TABLE ... ADD INDEX ..., LOCK=SHARED` started. The transaction got 1213, although none of its results differed. MySQL 8.4 lets it finish.

**Cause.** Unlike `LOCK TABLES`, the statement took its table lock without waiting for row locks. It fenced their holders, whose replay cannot wait for a table lock.

**Fix.** It waits like `LOCK TABLES`. A timeout or a `KILL` cancels the change.

**Test.** `DefinitionLockComparisonTest.alterTableWithALockWaitsForAnOpenWriter`.

**Cost.** As in MySQL, the statement waits for open writers, and later writers of the table wait behind it. No format changes.
