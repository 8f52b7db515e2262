# The copy changes the literals of a table definition

**Found by** an independent test (`copy_replaces_emoji_in_definitions`).

**Symptom.** An emoji in a default or an `ENUM` member became `?`. So did one in an expression from MySQL, and a `FLOAT` default kept only six digits.

**Cause.** `SHOW CREATE TABLE` prints `utf8mb3` and rounds a `FLOAT`, and its text was taken as exact.

**Fix.** The text is read without conversion, which restores MySQL's expressions. `ColumnLiterals` reads a suspect default with `DEFAULT()` from a derived table, and a member by storing its number in a column of that type: in a recursive query on MariaDB, and in a temporary table on MySQL, whose unions turn an `ENUM` into text. A member that cannot be read is a finding.

**Tests.** `MigrationExactnessTest.corpusGivesTheResultsOfTheSourceUnderUnusualSettings`, scenario "literals that SHOW CREATE TABLE changes".
