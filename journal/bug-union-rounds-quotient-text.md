# A UNION with text rounds a quotient

**Found by** an independent test of the fixes of queries.

**Symptom.** `SELECT id / 3 FROM seat UNION ALL SELECT 'x'` gives `'0.3333'`, where MySQL gives `'0.333333333'`.

**Cause.** Each operand rounded its items before the type of the `UNION` was known.

**Fix.** For a text column, `SetRelation` disables that rounding, and converts numbers as an assignment does, so `BIT` and `ZEROFILL` values give their digits too.

**Still open.** MySQL drops the fraction of a computed zero, truncates `1 / 3` one digit earlier, and does not round under a `DISTINCT` that follows grouping.

**Tests.** `QueryComparisonTest.quotientInAUnionWithTextKeepsItsDigits` and, for the open case, `SqlKnownIssuesTest.computedZeroInAUnionWithTextHasNoFraction`.
