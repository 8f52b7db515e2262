# The follower stops at MariaDB's syntax for definitions

**Found by** an independent test of the follower.

**Symptom.** Replication stops with an error at statements such as `ALTER ONLINE TABLE`.

**Cause.** The parser lacks these options of `ALTER TABLE`. `TokenTranslator` removes `COMPRESSED` only directly after a string type. As in MySQL, a column's check cannot use another column, and `DROP VIEW IF EXISTS` of a table is an error. The check of a renamed column is parsed again in the statement's SQL mode.

**Fix.** `TokenTranslator` removes `ONLINE`, `IGNORE`, `WAIT`, `NOWAIT`, `NOCOPY` and `SET STATEMENT`. A row that `IGNORE` has deleted or adjusted still stops replication. `IF EXISTS` skips each missing table, `CREATE OR REPLACE DATABASE` becomes two statements, and `CREATE OR REPLACE INDEX` becomes an `ALTER TABLE`.
A column's check that uses another column becomes the table check `column:NAME`, which `ImpliedActions` drops and renames with its column.

**Cost.** None.

**Open** for the statements of the README's row, which have no equivalent single statement here.

**Tests.** `MariaDbFollowerTest.syntaxOfMariaDbIsFollowed`, `checkThatUsesAnotherColumnBelongsToItsColumn` and `conditionalRenameOrReplacementIsFollowed`; for the open part, `statementWithItsOwnSqlModeIsFollowed` and `renamedOperandOfAGeneratedColumnIsFollowed`.
