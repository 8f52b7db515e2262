# An index lookup refuses a parameter outside its character set

**Found by** an independent test of the fixes of queries.

**Symptom.** With an indexed `latin1` or `utf8mb3` column, `name = LOWER(?)` and `name LIKE CONCAT(?, '%')` get 3854 for an emoji. MySQL and release 0.2.0 find no row.

**Cause.** Since [an earlier fix](bug-unconvertible-function-parameter-is-accepted.md), the parameter is checked before execution. MySQL checks it only for a row that its plan reads, and an index lookup finds none.

**Fix.** `TextConversion` marks an equality or a prefix search of an indexed column as a lookup, whose parameter is not checked.

**Still open** for other expressions that no row evaluates, as `unevaluated_parameter_is_refused`. No fix was tried for those.

**Tests.** `FunctionParameterComparisonTest.onlyAnIndexLookupAcceptsAParameterOutsideItsCharacterSet` and, for the open case, `SqlKnownIssuesTest.parameterThatNoRowEvaluatesIsNotConverted`.

Cost: such a comparison also succeeds if MySQL's plan scans and gives 3854.
