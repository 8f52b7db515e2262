# A BIT or ZEROFILL column is copied to text differently

**Found by** an independent test of clients. **Partly fixed.**

**Symptom.** `UPDATE` and `INSERT ... SELECT` store the value 1 in a VARCHAR as the byte 0x01 or as `0001`. MySQL 8.4 stores `1`. `ALTER TABLE ... MODIFY` agrees with MySQL for both types.

**Cause.** Every string column took the text that the source column displays. MySQL does that only when it copies a plain column to a `TEXT` or `BLOB`.

**Fix.** `ColumnAssigner` gives `CHAR`, `VARCHAR`, `BINARY` and `VARBINARY` the digits. The cost: replication refuses a new stored string column whose expression is a `ZEROFILL` column.

A `TEXT` or `BLOB` gets the digits of any value that is not a column.

**Still open** for a computed column of a view or derived table, and for a grouped `MAX`. There MySQL's text depends on whether its plan has a temporary table.

**Tests.** `WriteDifferentialTest.copiedNumberKeepsItsDisplayFormatOnlyInALargeObject`, `QueryComparisonTest.computedNumberIsStoredInALargeObjectAsItsDigits` and, for the open case, `SqlKnownIssuesTest.computedBitOfADerivedTableIsStoredAsItsDigits`.
