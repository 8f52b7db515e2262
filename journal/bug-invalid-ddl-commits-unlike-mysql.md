# Invalid DDL commits implicitly where MySQL does not, and the reverse

**Found by** the author of [the fix of implicit commits](bug-failed-statement-omits-implicit-commit.md) and an independent test of DDL. **Open**; no fix was tried.

**Symptom.** After `CREATE TABLE ... SELECT NOW(9)` fails, `ROLLBACK` undoes writes that MySQL 8.4 has committed. After `DATE'x'`, `CAST(1 AS CHAR(99999999999))`,
an empty table name or a `DECIMAL(70)` column, it keeps writes that MySQL rolls back.

**Cause.** MySQL commits after parsing. Here the error code decides, although 1426 comes from both phases. That fix causes the commits after the literal, the cast and
the name. It stays, because a missing table or column is the more common error.

**Test.** `DefinitionKnownIssuesTest.invalidDefinitionCommitsImplicitlyAsInMySql`.
