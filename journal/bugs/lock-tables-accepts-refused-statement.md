# LOCK TABLES accepted statements that MySQL refuses

**Found by** the author of [the checks of DDL under table locks](ddl-changes-unlocked-table.md), and an independent comparison with MySQL 8.4.

**Symptom.** After `LOCK TABLES draft READ LOCAL`, `TRUNCATE draft` and `DROP TABLE seat` succeeded instead of giving 1099 and 1100. A lock of only a temporary table
restricted nothing either. `LOCK TABLES draft WRITE, draft READ` succeeded instead of giving 1066. Reading a missing table under a lock gave 1146 instead of 1100.

**Cause.** The checks applied only while the session held a lock row, and after planning. [`READ LOCAL`](read-local-blocks-no-writer.md) and temporary tables
take none.

**Fix.** `TableLocks` remembers a `LOCK TABLES` that needed no row. In the snapshot of `READ LOCAL`, DDL is checked before its implicit commit, which would end that snapshot.
A missing table is checked against the locked names. Queries in that snapshot may still read other tables, as the manual has always allowed.

**Test.** `DefinitionLockComparisonTest.lockTablesRefusesWhatMySqlRefuses`.

**Cost.** These statements now need `UNLOCK TABLES` first, as in MySQL. Each statement reads one more field of its session. No format changes.
