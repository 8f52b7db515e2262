# CAST to text pads the selected branch of a conditional

**Found by** a comparison with MySQL 8.4 for [the same bug with a parameter](conditional-parameter-is-converted.md).

**Symptom.** `CAST(IF(id = 1, 2, price) AS CHAR)` is `'2.00'`, where MySQL gives `'2'`.

**Cause.** Unless a branch is a placeholder, `Casts` formats the value with the scale of the whole conditional.

**Fix.** The selected branch is converted directly. `Version3Rules` keeps the earlier result for generated columns of earlier releases, whose stored values must stay valid, and for checks, whose definitions have no version.

**Still open** there, as `stored_expression_keeps_earlier_conversion`. Also open for a derived table, whose column hides the branches. No fix was tried for that.

**Tests.** `QueryComparisonTest.castToTextKeepsTheScaleOfTheSelectedBranch` and `GeneratedTextTest.onlyAnEarlierColumnKeepsAChangedConversion`. For the open cases, `checkConvertsLikeAQuery` and `castOfAnIndirectConditionalKeepsTheScaleOfItsBranch` in `SqlKnownIssuesTest`.

Cost: a query does not read an earlier functional index with such a cast, until it is created again.

## Closed

No statement has the rules of an earlier release any more. The [table migration](../table-migration.md) reports the stored values that disagree, and `OutdatedValuesTest` repairs them in backups of each release.

For a derived table MySQL gives `2`, and `2.00` with the hint `NO_MERGE`. BlipDB always gives `2.00`. See [the table of refusals](../refused-operands.md), and `OperandComparisonTest`.
