# ALTER TABLE to an ENUM erases a zero that is no member

**Found by** the [fix for zeros that are members](alter-to-enum-erases-zero.md), and confirmed by an independent test of that fix.

**Symptom.** `MODIFY sold ENUM('0', '1')` turns a `BIT` 0 or a DECIMAL `0.00` into `''`, and succeeds. MySQL 8.4 does so only outside strict mode. Otherwise it gives 1265 and keeps the table. Release 0.2.0 has the bug.

**Cause.** `RowConverter.convertValue` gives the error value to every zero that is a `BIT`, or whose text is no member.

**Fix.** The branch is gone: such a zero is 1265 in every SQL mode, and the table stays as it is. This had been rejected once, because MySQL accepts it outside strict mode. But `ALTER TABLE` converts all other values strictly in any mode too.

**Test.** `ConversionComparisonTest.alterTableRefusesAZeroThatIsNoMember`.
