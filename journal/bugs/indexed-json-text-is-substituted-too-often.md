# JSON text took the collation of its index where MySQL keeps its own

**Found by** an independent test of the fixes of queries. **Partly fixed.**

**Symptom.** With a case-insensitive index on the text, `details->>'$.name' IN ('ann', 5)` also found `Ann`. So does `= 'ann'` after `SET NAMES utf8mb3`. MySQL finds only `ann`.

**Cause.** [The substitution](json-text-comparison-differences.md) ignored the types of the constants and the character set of the path literal. MySQL requires strings, and the character set of the connection that defined the column.

**Fix.** A numeric constant prevents the substitution.

**Still open** for the character set, under `json_text_comparison_differences`, because a column's definition does not record it. The substitution stays, since it is right if both connections use the same one.

**Tests.** `QueryComparisonTest.indexedColumnReplacesJsonTextOnlyWhereMySqlSubstitutesIt` and `SqlKnownIssuesTest.nestedJsonTextIsComparedInTheCollationOfMySql`.

**Cost.** None known.
