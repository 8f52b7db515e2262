# A view confuses two tables with one alias

**Found by** an independent test of the fixes of queries.

**Symptom.** `SELECT id FROM (SELECT 1 AS id) seat RIGHT JOIN seat USING (id)` gives the ids of the table. As a view, it gives NULL for all but 1. MySQL gives 1052 when that view is read.

**Cause.** `ViewNormalizer` qualifies `id` with the table's name and database. Since the fix of [qualified columns](qualified-column-skips-derived-table.md), that denotes the first match, which is the derived table.

**Fix.** It omits the database if an earlier derived table has that name and column. The column is then ambiguous, as in MySQL.

**Test.** `QueryComparisonTest.viewDoesNotReadADerivedTableInsteadOfATableOfTheSameName`.

Cost: error 1052 comes from `CREATE VIEW` already, and also for `shop.seat.*`, for which MySQL's view reads the derived table.
