# A view confuses two tables with one alias

**Found by** an independent test of the fixes of queries. **Open**; no fix was tried.

**Symptom.** `SELECT id FROM (SELECT 1 AS id) seat RIGHT JOIN seat USING (id)` gives the ids of the table. As a view, it gives NULL for all but 1. MySQL gives 1052 when that view is read.

**Cause.** `ViewNormalizer` qualifies `id` with the table's name and database. Since the fix of [qualified columns](bug-qualified-column-skips-derived-table.md), that denotes the first match, which is the derived table.

**Test.** `SqlKnownIssuesTest.viewDoesNotReadADerivedTableInsteadOfATableOfTheSameName`.
