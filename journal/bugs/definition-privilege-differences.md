# ALTER and INDEX stood in for each other

**Found by** the comparison of [access checks](privilege-check-differences.md) with MySQL 8.4.

**Symptom.** `ALTER` permitted `CREATE INDEX` and `DROP INDEX`, and `INDEX` an `ALTER TABLE` of one index. A temporary table could be renamed into any database, even a missing one.

**Cause.** All three statements parse to one node, so either privilege was accepted. A temporary table's new name was not checked.

**Fix.** The node says which statement it was. The new name needs `INSERT` and `CREATE`, as measured on MySQL 8.4, and an existing database.

**Test.** `AccessCheckTest`.

**Cost.** Statements that MySQL refuses now fail.
