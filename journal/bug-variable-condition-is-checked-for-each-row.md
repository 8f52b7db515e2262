# A condition on a user variable is evaluated for each row where MySQL evaluates it first

**Found by** an independent test of the fixes of queries. **Open.**

**Symptom.** After `SET @n = 0`, `UPDATE t SET position = (@n := @n + 1) WHERE @n = 0 ORDER BY id` changes one row, where MySQL and release 0.2.0 change all.
`SELECT DISTINCT`, and an `IN` or `EXISTS` subquery that reads `@n`, also select other rows. Beside a derived table with `RAND()`,
a false condition on any variable no longer prevents the join, so the query can fail or time out, and `FOR UPDATE` locks its rows.

**Cause.** The fixes of [variable_condition_is_checked_once](bug-variable-condition-is-checked-once.md) and
[load_data_subquery_reuses_first_row](bug-load-data-subquery-reuses-first-row.md) evaluate such conditions for each row, between the assignments.
In some plans MySQL collects the rows, or materializes the subquery, before the first assignment.

**Not fixed.** No fix was tried. Both fixes stay, because the usual ancestor query returned no rows without the first, and `LOAD DATA` stored wrong values without the second.

**Tests.** `SqlKnownIssuesTest.conditionOnAVariableSelectsTheRowsThatMySqlSelects` and `semiJoinReadsAVariableBeforeItsFirstAssignment`.
