# CAST to text replaced the invalid bytes of a BIT branch

**Found by** an independent test of [the fix](conditional-parameter-is-converted.md) that caused it.

**Symptom.** `CAST(IF(id = 1, ?, flags) AS CHAR)` gave U+FFFD for the BIT(8) value 200, where MySQL gives NULL.

**Cause.** The branch was converted to text before the cast could check its bytes.

**Fix.** It is converted to bytes.

**Test.** `ParameterComparisonTest.castOfAConditionalWithAParameterChecksTheBytesOfABitBranch`.

**Cost.** None is known. Speed was not measured separately; see [the cost of all fixes](../cost-of-fixes.md).
