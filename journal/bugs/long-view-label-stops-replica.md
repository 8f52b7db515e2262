# A view with a long select item stopped a MySQL replica

**Found by** an independent test of the fixes of queries.

**Symptom.** MySQL and MariaDB refused the logged or dumped `CREATE VIEW` with error 1166 if an item over a join had more than 64 characters and no alias, even in a subquery.
A quoted alias directly after such a column, without a space, made `CREATE VIEW` fail with 1054.

**Cause.** [Qualifying the columns](view-columns-rebind.md) made each label an alias, and those servers check every alias of a view as a column name. Two adjacent backticks formed an escaped one.

**Fix.** A label that is no valid name gets no alias. If the query references that label, the item keeps its unqualified columns. A space separates adjacent quoted names.

**Test.** `QueryComparisonTest.mySqlAcceptsTheShownDefinitionOfAView`.

**Cost.** Such a referenced item could still change its meaning, until [a later fix](view-keeps-unqualified-names.md).
