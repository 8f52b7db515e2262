# mydumper 0.10 omits columns with an expression default

**Found by** an independent test of dumps, and still open.

**Symptom.** Its dump has no values for a column with `DEFAULT CURRENT_TIMESTAMP`. The same holds on MySQL 8.4, but not on MariaDB.

**Cause.** It selects the columns whose `EXTRA` is `NOT LIKE '%GENERATED%'`, and MySQL 8 reports such a default as `DEFAULT_GENERATED`.

**Why the server cannot fix it.** The query is valid and has one right answer, MySQL's. Another `EXTRA` would break the promise of MySQL's results, and the
schema tools that tell an expression default from a literal by that word. Recognizing mydumper's query would give a wrong answer to it on purpose.
`mysqldump` and `mariadb-dump` keep these columns.

**Test.** `MigrationKnownIssuesTest.mydumperKeepsAColumnThatDefaultsToTheCurrentTime`.

## Closed

The defect is mydumper's. `ReportedDifferencesTest.columnThatMydumperOmitsAsOnMySqlIsReported` dumps one table from MariaDB, which keeps the column, and from MySQL 8.4 and BlipDB, which both lose it.
A backup job that comes from MariaDB would break silently, so `migrate check` reports each such column.
