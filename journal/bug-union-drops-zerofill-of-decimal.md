# A UNION with a TEXT drops the zeros of a DECIMAL ZEROFILL

**Found by** an independent test of the fixes of queries. **Open**; no fix was tried.

**Symptom.** In a `UNION` with a `TEXT` column, a `DECIMAL(6, 2) ZEROFILL` gives `1.50` instead of `0001.50`.

**Cause.** Since the fix of [quotients in a UNION](bug-union-rounds-quotient-text.md), `SetRelation.convertValue` converts every DECIMAL by its digits. That branch precedes the [rule for large objects](bug-union-with-large-object-drops-display-format.md).

**Test.** `SqlKnownIssuesTest.decimalInAUnionWithALargeObjectKeepsItsZerofill`.
