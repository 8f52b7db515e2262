# JDBC returned bytes or a boolean for a computed TINYINT(1), and bytes for computed JSON

**Found by** an independent test of the drivers.

**Symptom.** For `MAX(state)` of a TINYINT(1) that holds 3, `getObject` gave `byte[]` (MySQL Connector/J) or `true` (MariaDB Connector/J) instead of 3. The latter gave `byte[]` for `JSON_ARRAY`.

**Cause.** The column definition of an expression kept the display length 1, and all JSON had the binary character set.

**Fix.** `ColumnDefinitions` reports both only for a column of a table or view. Of 35 queries compared with MySQL 8.4, [two were fixed later](jdbc-class-through-view-or-rollup.md).
JSON from a union or a materialized table is text, where MySQL reports binary.

**Test.** `ComputedColumnMetadataTest`.

**Cost.** None expected. Not measured.
