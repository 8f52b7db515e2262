# A followed view reads a derived table instead of the outer table

**Found by** an independent test of the fixes of queries.

**Symptom.** For a row with the id 1, the view `SELECT (SELECT shop.seat.id FROM (SELECT 5 id) seat) FROM seat` gives 1 on MariaDB, and 5 on its follower.

**Cause.** Since the fix of [qualified columns](qualified-column-skips-derived-table.md), `Namespace.findMatches` resolves the name as MySQL does. `DefinitionTranslator` does not translate it.

**Fix.** `HiddenTables` gives the derived table another alias, so the stored query has one meaning under both rules.

**Cost.** A followed view is bound up to seven times instead of three, and `SHOW CREATE VIEW` shows the alias.

**Tests.** `MariaDbFollowerTest.columnWithADatabaseInAViewSkipsADerivedTable`.
