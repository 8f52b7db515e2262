# A view computed its columns for rows that the query excludes

**Found by** an independent test of queries.

**Symptom.** `SELECT seat FROM v WHERE kind = 'valid'` and `SELECT COUNT(*) FROM v` gave 3141 if `seat` was invalid in another row.

**Cause.** The view's block projected every item below the enclosing filter.

**Fix.** A block that returns its joined rows only marks each computed item as pending. The reader's `RowValue` computes it at its first use, through a `LazyValue`.
Sorts and hash tables keep the inputs and the flag, and the NULL row of an outer join has no flag. Items with a subquery are still computed at once, because a write may have changed its tables by the time of the use.

**Rejected.** Substituting the expression for the column: nested views would take exponential time, and rules that apply only to columns, such as functional dependencies, would change.

**Tests.** `QueryComparisonTest.viewComputesOnlyTheRowsAndColumnsThatAreRead`, the script `guarded-expressions.sql`, and a case of `SpillTest`.

**Cost.** A sort or join buffer above such a view holds the inputs of a column instead of its value. Not measured.

**Grouped views, unions and subquery items** compute their values at once, so they evaluate the enclosing condition first, at the cost of evaluating it twice.
Before `GROUP BY` or `UNION` that is limited to keys whose equal values are identical: a condition could tell `a` from `A` and split their group.
The test is `QueryComparisonTest.viewDoesNotComputeARowThatTheQueryExcludes`.

What remains is the [known issue](../../docs/known-issues.md) `view_fails_on_excluded_row`.
