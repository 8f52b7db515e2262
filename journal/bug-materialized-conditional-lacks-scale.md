# A conditional that MySQL materializes lacks its common scale

**Found by** an independent test of the fixes of queries. **Open.** No fix was tried.

**Symptom.** `GROUP_CONCAT(IF(id = 1, 0, price))` gives `0`, where MySQL gives `0.00`. So does that `IF` beside a window function, or in a join that is sorted by two tables.

**Cause.** BlipDB displays the scale of the selected branch there, but MySQL first stores the value in a temporary table.
A `CASE` with a computed operand was right in release 0.2.0. The [fix of branch scales](bug-cast-pads-conditional-branch.md) made it act like `IF`.
That fix stays, because it corrects the more common plain select lists and `CONCAT`.

**Tests.** `SqlKnownIssuesTest.materializedConditionalHasTheCommonScale`.
