# An index lookup refuses a parameter outside its character set

**Found by** an independent test of the fixes of queries.

**Symptom.** With an indexed `latin1` or `utf8mb3` column, `name = LOWER(?)` and `name LIKE CONCAT(?, '%')` get 3854 for an emoji. MySQL and release 0.2.0 find no row.

**Cause.** Since [an earlier fix](unconvertible-function-parameter-is-accepted.md), the parameter is checked before execution. MySQL checks it only for a row that its plan reads, and an index lookup finds none.

**Open.** A fix that left the parameter of a lookup unchecked was undone. An independent test showed that an emoji then equals a stored U+FFFD in `utf8mb3_general_ci`,
as in release 0.2.0, so `DELETE` removed a row that MySQL keeps. A fix must make such a lookup find no row.

Also open for other expressions that no row evaluates, as `unevaluated_parameter_is_refused`. No fix was tried for those.

**Tests.** `FunctionParameterComparisonTest.indexLookupAcceptsAParameterOutsideItsCharacterSet` and `SqlKnownIssuesTest.parameterThatNoRowEvaluatesIsNotConverted`;
for the undone fix, `FunctionParameterComparisonTest.parameterOutsideTheCharacterSetDeletesNoOtherRow`.

## Closed

`LookupKeyGuards` adds a constant conjunct to such a search, which is false if the key has a character that the column cannot hold. So no plan compares the key, and U+FFFD cannot match.
An empty key range alone would have been bypassed by a plan that takes another index. MySQL looks up a question mark instead, and gives 3854 if a row has one.
