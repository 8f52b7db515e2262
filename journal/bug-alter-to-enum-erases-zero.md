# ALTER TABLE to an ENUM erases zeros

**Found by** an independent test of clients.

**Symptom.** `MODIFY sold ENUM('0', '1')` of a TINYINT turns each 0 into `''`, which is no member. MySQL 8.4 stores `'0'`. Release 0.2.0 has the bug.

**Cause.** `RowConverter` gave every zero the error value, before it converted numbers to text.

**Fix.** A zero whose text is a member becomes that member.

**Still open** as part of `alter_table_conversion_differences`: a `BIT` 0, or a `0.00` that is no member, becomes `''`. MySQL does so only outside strict mode, and otherwise gives 1265.
Converting them as text was tried. A table copy does not know the SQL mode, so it then refused them in every mode.

**Tests.** `ConversionComparisonTest.alterTableConvertsZeroToAnEnumAsText` and, for the open case, `SqlKnownIssuesTest.alterTableConvertsRowsAsMySqlDoes`.

**Cost.** Rows that were converted earlier keep their `''`.
