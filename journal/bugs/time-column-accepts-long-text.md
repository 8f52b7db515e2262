# A TIME column accepted long text that begins like an exponent

**Found by** an independent test of [the fix of `LOAD DATA`](load-data-substitutes-other-values.md), which caused it.

**Symptom.** A strict `INSERT` of `'550e8400-e29b-41d4-a716-446655440000'` into a `TIME` column stored midnight without a warning. MySQL gives 1292.

**Cause.** The rule for an exponent applied to text of any length. MySQL first reads 12 or more characters as a date, and refuses a first field of up to six digits that a letter follows.

**Fix.** Such text is reported as invalid. Outside strict mode it becomes midnight with a warning.

**Test.** `LoadDataComparisonTest.longTimeWithAnExponentIsLoadedAndInsertedAsInMySql`.

**Cost.** Such text now fails in strict mode, as in MySQL. Speed was not measured separately; see [the cost of all fixes](../cost-of-fixes.md).
