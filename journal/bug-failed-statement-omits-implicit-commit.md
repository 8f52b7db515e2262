# A statement that names a missing table does not commit implicitly

**Found by** an independent test of clients. **Open**; no fix was tried.

**Symptom.** After error 1146 or 1054 of `CREATE VIEW` or `CREATE TABLE ... SELECT`, or 1146 of `LOCK TABLES`, a `ROLLBACK` undoes the earlier writes. MySQL 8.4 has committed them.

**Cause.** Not traced. Error 1050 of `CREATE VIEW`, and 1146 of `ALTER TABLE`, do commit.

**Test.** `SqlKnownIssuesTest.statementCommitsImplicitlyBeforeItFails`.
