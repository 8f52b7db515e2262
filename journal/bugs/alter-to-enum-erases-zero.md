# ALTER TABLE to an ENUM erases zeros

**Found by** an independent test of clients.

**Symptom.** `MODIFY sold ENUM('0', '1')` of a TINYINT turns each 0 into `''`, which is no member. MySQL 8.4 stores `'0'`. Release 0.2.0 has the bug.

**Cause.** `RowConverter` gave every zero the error value, before it converted numbers to text.

**Fix.** A zero whose text is a member becomes that member.

**Still open** for [a zero whose text is no member](alter-to-enum-erases-unmatched-zero.md).

**Tests.** `ConversionComparisonTest.alterTableConvertsZeroToAnEnumAsText`.

**Cost.** Rows that were converted earlier keep their `''`.
