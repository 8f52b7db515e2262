# An unconvertible parameter of CONCAT or UPPER is accepted

**Found by** an independent test of the fixes of queries.

**Symptom.** With an `ascii` column and the parameter `é`, `CONCAT(code, ?)` and `code = UPPER(?)` succeed. MySQL gives 1267 and 3854.

**Cause.** `ParameterConversions.checkConvertible` checks these placeholders only against the connection's character set.

**Fix.** It also checks them against the target of their [`TextConversion`](binary-parameter-ignores-column-character-set.md).

**Still open** as `unconvertible_literal_is_accepted`: a literal is not checked, nor is a nested placeholder in a conditional or a row, or beside anything but columns and literals.
No check of literals was tried. It would make stored views fail that work today.

**Tests.** `ParameterComparisonTest.unconvertibleArgumentOfAFunctionIsRefused` and, for the open case, `SqlKnownIssuesTest.literalOutsideTheCharacterSetOfAColumnIsRefused`.

Cost: the error also comes if no row evaluates the expression, as in `id = 1 OR code = UPPER(?)`, where MySQL can succeed.

## Closed

The conversion of text to a smaller character set is checked where it is bound, so it covers literals and nested placeholders in every operator: error 1267. Stored views are exempt. See [the table of refusals](../refused-operands.md), and `OperandComparisonTest`.
