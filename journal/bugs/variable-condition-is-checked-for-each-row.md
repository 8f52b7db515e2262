# A condition on a user variable is evaluated for each row where MySQL evaluates it first

**Found by** an independent test of the fixes of queries.

**Symptom.** After `SET @n = 0`, `UPDATE t SET position = (@n := @n + 1) WHERE @n = 0 ORDER BY id` changes one row, where MySQL and release 0.2.0 change all.
`SELECT DISTINCT`, and an `IN` or `EXISTS` subquery that reads `@n`, also select other rows. Beside a derived table with `RAND()`,
a false condition on any variable no longer prevents the join, so the query can fail or time out, and `FOR UPDATE` locks its rows.

**Cause.** The fixes of [variable_condition_is_checked_once](variable-condition-is-checked-once.md) and
[load_data_subquery_reuses_first_row](load-data-subquery-reuses-first-row.md) evaluate such conditions for each row, between the assignments.
In some plans MySQL collects the rows, or materializes the subquery, before the first assignment.

**Fix.** A single-table `UPDATE` that assigns a variable selects all rows first if it has `ORDER BY`, or changes the primary key or the first index that its condition restricts.
An uncorrelated `IN` or `EXISTS` that MySQL converts to a semijoin runs once. So does a condition that only assigns a constant, such as `0 = (@n := 0)`.
In a correlated semijoin, a condition that reads an assigned variable and no column runs once.
A derived table makes a variable vary only if the statement assigns that variable.

**Tests.** `QueryComparisonTest.conditionOnAVariableSelectsTheRowsThatMySqlSelects` and `semiJoinReadsAVariableBeforeItsFirstAssignment`.

**Cost.** Such an `UPDATE` buffers its rows once more; not measured.

What remains is the [known issue](../../docs/known-issues.md) `variable_condition_is_checked_for_each_row`. There the order of evaluation follows MySQL's choice of temporary tables
and semijoin strategies. A comparison of 80 correlated `EXISTS` and `NOT EXISTS` queries with MySQL 8.4 had 31 differences before the rule for correlated semijoins, and 23 after it.
Reading the variable once everywhere was rejected: MySQL reads it once in `@n + e.id < 5`, but for each row in the index lookup `o.id = @n + 1`.
With `WHERE @n < 2`, MySQL returns two groups of an unindexed column, and three of an indexed copy of that column. No code was changed for groups, `DISTINCT` and windows.

## Closed

The remaining forms are error 1235, since no order of evaluation equals MySQL's in all its plans. Under `DISTINCT`, `GROUP BY` or a window, only a variable that is assigned after the filter counts,
so `WHERE (@n := id) AND @n < 3` still works. A scalar subquery, and an uncorrelated semijoin, which runs once, stay accepted. Tests: `VariableConditionTest`.
