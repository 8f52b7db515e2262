# A conditional that MySQL materializes lacks its common scale

**Found by** an independent test of the fixes of queries.

**Symptom.** `GROUP_CONCAT(IF(id = 1, 0, price))` gives `0`, where MySQL gives `0.00`. So does that `IF` beside a window function, or in a join that is sorted by two tables.

**Cause.** BlipDB displays the scale of the selected branch there, but MySQL first stores the value in a temporary table.
A `CASE` with a computed operand was right in release 0.2.0. The [fix of branch scales](cast-pads-conditional-branch.md) made it act like `IF`.
That fix stays, because it corrects the more common plain select lists and `CONCAT`.

**Fix.** `GROUP_CONCAT` rounds a DECIMAL conditional that varies by row to its common scale. Of 221 generated cases, 101 became equal to MySQL 8.4 and 39 still differ.

**Still open** for a `DOUBLE(M, D)` or a placeholder there, and for windows and sorted joins. No fix was tried for those.

**Cost.** None is known. Speed was not measured.

**Tests.** `ConversionComparisonTest.groupConcatGivesAConditionalTheScaleOfMySql` and, for the open cases, `SqlKnownIssuesTest.materializedConditionalHasTheCommonScale`.

## Closed

A block with a window, and every number in `GROUP_CONCAT`, have the common scale. In a sorted join MySQL gives `0` or `0.00` by its join order, and BlipDB always `0`. See [the table of refusals](../refused-operands.md), and `OperandComparisonTest`.
