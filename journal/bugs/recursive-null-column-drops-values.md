# A recursive query drops the values of a column whose anchor is NULL

**Found by** an independent test of clients.

**Symptom.** With `NULL AS parent_name` in the anchor, that column is NULL in every row, without a warning. MySQL 8.4 gives 1406. If the NULL is a parameter, it returns the values. Release 0.2.0 has the bug.

**Cause.** The column had the type NULL, to which any value can be assigned.

**Fix.** A value is checked as for MySQL's `BINARY(0)`, under the [rules of strict mode](recursive-value-is-clamped.md). The column of a NULL placeholder is VARCHAR.

**Rejected.** Giving the column a binary type: `IFNULL(column, 'a')` became a binary string, which it is not in MySQL.

**Still open** as part of `recursive_step_differences`: for an empty string, and outside strict mode, the value is NULL where MySQL has an empty string.
An independent test of the fix found that a NULL placeholder after `*` or in a derived table gives 1406, because `hasAnchorPlaceholder` looks only at the position in the select list.

**Tests.** `ConversionComparisonTest.valueOfARecursiveStepMustFitItsColumn` and, for that placeholder, `SqlKnownIssuesTest.indirectNullParameterOfAnAnchorIsText`.

**Cost.** Such a query now fails, and needs a `CAST` in its anchor.

## Closed

A value that MySQL stores as an empty string is error 1235, which names the `CAST`. Instead of tracing a placeholder through wildcards, derived tables and functions, every NULL column but that of a literal is text.
Tests: `RecursiveUnionTest` and `QueryComparisonTest.indirectNullParameterOfAnAnchorIsText`.
