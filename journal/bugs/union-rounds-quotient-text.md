# A UNION with text rounds a quotient

**Found by** an independent test of the fixes of queries.

**Symptom.** `SELECT id / 3 FROM seat UNION ALL SELECT 'x'` gives `'0.3333'`, where MySQL gives `'0.333333333'`.

**Cause.** Each operand rounded its items before the type of the `UNION` was known.

**Fix.** For a text column, `SetRelation` disables that rounding, and converts numbers as an assignment does, so `BIT` and `ZEROFILL` values give their digits too.

**Still open.** MySQL drops the fraction of a computed zero, truncates `1 / 3` one digit earlier, and does not round under a `DISTINCT` that follows grouping.
It also keeps the digits of a quotient that `HAVING` or `ORDER BY` uses, or that becomes a binary string. It gives `1.1000000238` for the FLOAT 1.1, `2.5` for a `DOUBLE(6, 2)` and `0` for the YEAR 0.

**Tests.** `QueryComparisonTest.quotientInAUnionWithTextKeepsItsDigits` and, for the open cases, `SqlKnownIssuesTest.computedZeroInAUnionWithTextHasNoFraction` and `numberInAUnionWithTextHasTheDigitsOfMySql`.

**Cost.** None is known. Speed was not measured separately; see [the cost of all fixes](../cost-of-fixes.md).

## Closed

A computed zero, the YEAR 0, a binary column, and a FLOAT or `DOUBLE(M, D)` whose digits fit have the text of MySQL. Digits that do not fit, and the other quotients, are error 1235. See [the table of refusals](../refused-operands.md), and `OperandComparisonTest`.
