# A column with a database skips a derived table of that name

**Found by** an independent test of the fixes for dumps, transactions and replicas.

**Symptom.** In a subquery with a derived table named `seat`, `shop.seat.id` reads the outer table. MySQL, and the loaded dump of such a view, read the derived table. A table and a derived table with one name in one `FROM` get 1066, unlike in MySQL.

**Cause.** A derived table has no database, so it matches no name that has one. `SHOW CREATE VIEW` omits the database. For the same reason, `FromBinder` compares only the aliases when it checks for duplicates.

**Fix.** As in MySQL, a column with any database matches a derived table, and the first match wins. Two aliases conflict only within one database.

**Test.** `NameResolutionComparisonTest.columnWithADatabaseResolvesToTheNearestAlias` and `tableAndDerivedTableCanShareAName`.

**Cost.** An existing view with such a name now reads the derived table too.
