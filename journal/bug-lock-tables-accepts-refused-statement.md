# LOCK TABLES accepts statements that MySQL refuses (open)

**Found by** the author of [the checks of DDL under table locks](bug-ddl-changes-unlocked-table.md), and an independent comparison with MySQL 8.4.

**Symptom.** After `LOCK TABLES draft READ LOCAL`, `TRUNCATE draft` and `DROP TABLE seat` succeed instead of giving 1099 and 1100. A lock of only a temporary table
restricts nothing either. `LOCK TABLES draft WRITE, draft READ` succeeds instead of giving 1066. Reading a missing table under a lock gives 1146 instead of 1100.

**Cause.** The checks apply only while the session holds a lock row, and after planning. [`READ LOCAL`](bug-read-local-blocks-no-writer.md) and temporary tables
take none. Aliases are ignored, so a repeated name is not recognized.

**Open.** No fix was tried. The session's list of locked tables would have to be independent of its lock rows.

**Test.** `DefinitionKnownIssuesTest.lockTablesRefusesWhatMySqlRefuses`, an expected failure.
