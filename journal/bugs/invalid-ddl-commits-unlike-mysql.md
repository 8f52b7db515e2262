# Invalid DDL commits implicitly where MySQL does not, and the reverse

**Found by** the author of [the fix of implicit commits](failed-statement-omits-implicit-commit.md) and an independent test of DDL.

**Symptom.** After `CREATE TABLE ... SELECT NOW(9)` fails, `ROLLBACK` undoes writes that MySQL 8.4 has committed. After `DATE'x'`, `CAST(1 AS CHAR(99999999999))`,
an empty table name or a `DECIMAL(70)` column, it keeps writes that MySQL rolls back.

**Cause.** MySQL commits after parsing. Here the error code decides, although 1426 comes from both phases. That fix causes the commits after the literal, the cast and
the name. It stays, because a missing table or column is the more common error.

**Fix.** The checks that MySQL's parser makes throw `ParsePhaseException`, so the origin of an error decides. `ParsePhaseChecks` makes those of table names and columns
during planning. As in MySQL, they now also fail a statement with `IF EXISTS` or `IF NOT EXISTS`.

They also cover character sets, collations, the length of a column name, and a literal default of a `TEXT` column in strict mode. `CREATE TABLE IF NOT EXISTS`
of an existing table still ignores the names and defaults that only MySQL or MariaDB may accept, because applications repeat that statement at each start.

**Tests.** `invalidDefinitionCommitsImplicitlyAsInMySql` and `invalidStatementLeavesTheTransactionOpen` in `DefinitionLockComparisonTest`.

**Cost.** Invalid definitions with `IF NOT EXISTS` now fail, as in MySQL. Speed was not measured separately; see [the cost of all fixes](../cost-of-fixes.md).
