# A UNION with a TEXT or BLOB drops the display format of a column

**Found by** an independent test of the fixes of queries. **Fixed.** No release has it.

**Symptom.** In a `UNION` with a `TEXT` column, a `ZEROFILL` column gave `7` instead of `00007`, and a `BIT` column its digits instead of its bytes.

**Cause.** The fix of [quotients in a UNION](union-rounds-quotient-text.md) removed the display format for every string type. MySQL keeps that of a column in a large object.

**Fix.** `SetRelation.convertValue` keeps the format for a `TEXT` or `BLOB`, as it did before.

**Test.** `QueryComparisonTest.columnInAUnionKeepsItsDisplayFormatOnlyInALargeObject`.

**Cost.** None is known. Speed was not measured separately; see [the cost of all fixes](../cost-of-fixes.md).
