# DDL changes a table that its session has not locked

**Found by** an independent test of table locks, which confirmed an earlier report. Release 0.2.0 has it too.

**Symptom.** After `LOCK TABLES draft WRITE`, `DROP TABLE`, `TRUNCATE`, `ALTER TABLE`, `CREATE INDEX`, `RENAME TABLE` and `CREATE TABLE` of another table succeed, where MySQL 8.4
gives 1100. So do `CREATE VIEW` and `DROP DATABASE`, where it gives 1192.

**Cause.** `TableLocks.checkTableIsLocked` is not called for DDL.

**Fix.** `LockedDefinition` checks the tables that a schema statement names, and refuses DDL on views and databases. The session's list of locked tables follows renames and drops, which used to end all checks.

It does not cover a session that has only `READ LOCAL`, which is [a snapshot](read-local-blocks-no-writer.md), nor the statements that the compatibility page lists.

**Cost.** A script that relied on such DDL now fails, as it does in MySQL.

**Test.** `DefinitionLockComparisonTest.lockTablesRefusesDdlOnOtherTables`.
