# FOUND_ROWS() after a write differed from MySQL's

**Found by** a comparison with MySQL 8.4 of `UPDATE ... WHERE 0`, and then of 80 other writes.

**Cause.** An `UPDATE` always set the value to its number of matches, and a `DELETE` or `INSERT ... VALUES` never set it. MySQL's value is a side effect of its plan:

| Statement | MySQL's value |
|---|---|
| An `UPDATE` that the optimizer finds impossible: `0`, `LIMIT 0`, `p = 1 AND p = 2`, `id = 1.5`, a value beyond the column's range, a missing partition | Unchanged |
| `k = NULL`, or `k > 5 AND k < 3` | Unchanged if `k` has an index, otherwise 0 |
| Any other `UPDATE` of one table | Its matches |
| A multi-table `UPDATE` or `DELETE`, and `IN` or `EXISTS` that becomes a semi-join | 0 |
| A scalar subquery, if nothing sets the value afterwards | Its row count |

**Fix.** The value is MySQL's where the statement's text decides it: with matches, a false comparison of integers, or comparisons of distinct columns with values of their types.
Otherwise `FOUND_ROWS()` gets 1235, as it already did after an offset beyond the last row. Copying MySQL's constant folding and range analysis was rejected: the manual leaves the value undefined after a write.

**Tests.** `SessionStatusComparisonTest`.

**Cost.** An `UPDATE` without a match reads its conditions once more.
