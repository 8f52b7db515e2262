# A BIT or ZEROFILL column is copied to text differently

**Found by** an independent test of clients. Fixed except for `TEXT`, `BLOB` and [generated](bug-upgrade-changes-generated-text.md) columns.

**Symptom.** `UPDATE` and `INSERT ... SELECT` store the value 1 in a VARCHAR as the byte 0x01 or as `0001`. MySQL 8.4 stores `1`. `ALTER TABLE ... MODIFY` agrees with MySQL for both types.

**Cause.** Every string column took the text that the source column displays. MySQL does that only when it copies a plain column to a `TEXT` or `BLOB`.

**Fix.** `ColumnAssigner` gives `CHAR`, `VARCHAR`, `BINARY` and `VARBINARY` the digits. The cost: replication refuses a new stored string column whose expression is a `ZEROFILL` column.

**Still open.** A `TEXT` or `BLOB` also takes the displayed text of a subquery, `IF` or `MAX`, because an assignment knows only the type of its value.

**Tests.** `WriteDifferentialTest.copiedNumberKeepsItsDisplayFormatOnlyInALargeObject`, and `SqlKnownIssuesTest.computedNumberIsStoredInALargeObjectAsItsDigits`.
