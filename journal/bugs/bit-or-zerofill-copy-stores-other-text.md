# A BIT or ZEROFILL column is copied to text differently

**Found by** an independent test of clients.

**Symptom.** `UPDATE` and `INSERT ... SELECT` store the value 1 in a VARCHAR as the byte 0x01 or as `0001`. MySQL 8.4 stores `1`. `ALTER TABLE ... MODIFY` agrees with MySQL for both types.

**Cause.** Every string column took the text that the source column displays. MySQL does that only when it copies a plain column to a `TEXT` or `BLOB`.

**Fix.** `ColumnAssigner` gives `CHAR`, `VARCHAR`, `BINARY` and `VARBINARY` the digits.

A `TEXT` or `BLOB` gets the digits of any value that is not a copy of a table column, also if a view or derived table computes it.

**Still open** for a `MAX` that is grouped or in a derived table, and for a computed `DOUBLE(M, D)`. There MySQL's text depends on whether its plan has a temporary table:
`MAX` of one `BIT` column is stored as `65` if it is grouped by the primary key, and as `A` by a column without an index. No rule without MySQL's plan gives both.

**Tests.** `WriteDifferentialTest.copiedNumberKeepsItsDisplayFormatOnlyInALargeObject`, and `computedNumberIsStoredInALargeObjectAsItsDigits` and `computedBitOfADerivedTableIsStoredAsItsDigits` in `QueryComparisonTest`. For the open cases, `SqlKnownIssuesTest.computedNumberIsStoredWithTheTextOfMySql`.

Cost: replication refuses a new stored string column whose expression is a `ZEROFILL` column.

## Closed

In a derived table, `MIN` and `MAX` keep the format of their column. A grouped one that goes to a `TEXT` or `BLOB` is error 1235. For a computed FLOAT or DOUBLE, MySQL stores BlipDB's text under `SQL_BUFFER_RESULT`, and another without it. See [the table of refusals](../refused-operands.md), and `OperandComparisonTest`.
