# An index lookup refuses a parameter outside its character set

**Found by** an independent test of the fixes of queries.

**Symptom.** With an indexed `latin1` or `utf8mb3` column, `name = LOWER(?)` and `name LIKE CONCAT(?, '%')` get 3854 for an emoji. MySQL and release 0.2.0 find no row.

**Cause.** Since [an earlier fix](bug-unconvertible-function-parameter-is-accepted.md), the parameter is checked before execution. MySQL checks it only for a row that its plan reads, and an index lookup finds none.

**Open.** A fix that left the parameter of a lookup unchecked was undone. An independent test showed that an emoji then equals a stored U+FFFD in `utf8mb3_general_ci`,
as in release 0.2.0, so `DELETE` removed a row that MySQL keeps. A fix must make such a lookup find no row.

Also open for other expressions that no row evaluates, as `unevaluated_parameter_is_refused`. No fix was tried for those.

**Tests.** `FunctionParameterComparisonTest.indexLookupAcceptsAParameterOutsideItsCharacterSet` and `SqlKnownIssuesTest.parameterThatNoRowEvaluatesIsNotConverted`;
for the undone fix, `FunctionParameterComparisonTest.parameterOutsideTheCharacterSetDeletesNoOtherRow`.
