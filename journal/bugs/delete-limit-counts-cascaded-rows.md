# DELETE with LIMIT counts the rows that its cascade deletes (partly fixed)

**Found by** an independent test of the SQL layer; see [the earlier fix](delete-limit-deletes-unselected-rows.md).

**Symptom.** `DELETE FROM t WHERE id IN (SELECT t_id FROM tag) ORDER BY id LIMIT 2` deleted one row if that row's cascade deleted the second. MySQL goes on to the next match.

**Cause.** The statement searched again only if no subquery read a table that its cascades reach.

**Fix.** `ChildRowSubqueries` recognizes `IN` and `EXISTS` subqueries that join a child table by its only cascading foreign key to the primary key.
Deleting another row cannot change their result, so a second search is exact. Of 500 random deletions with such subqueries, 164 differed from MySQL 8.4 before, and none after.

**Test.** `WriteDifferentialTest.deletionWithASubqueryOnChildRowsRefillsItsLimit`.

**Cost.** Such a statement searches again after a cascade. Speed was not measured.

**Open.** Other subqueries on those tables, columns that a cascade updates, and orders that MySQL may sort. MySQL evaluates a dependent subquery between its deletions, and a scalar one once.
Equal results need its plan and a deletion after each match, which was not built. `DifferentialTest.limitOfADeletionWithASubqueryDoesNotCountCascadedRows` now has a subquery that reads the children of other rows.

## Closed

The statement now searches again in every order, as MariaDB's answers show. Where a second search could find other rows than the first, it is error 1235, but only if its cascade has
deleted a selected row and the limit has excluded a matching one. To know the latter, such a statement selects one row more than its limit. A second search instead of that row would have
refused `WHERE quoted_id IS NULL LIMIT 100`, which has only one answer.

The test for changed columns was too coarse for a refusal: it took every column with `ON UPDATE CASCADE`, which some ORMs declare on all keys. Now the key's parent must be a table that the
statement changes, and for an `ON UPDATE` action the referenced column must be nullable. A row that `IGNORE` has kept no longer takes the place of the next one. Tests: `CascadingDeletionTest`.
