# DELETE with LIMIT deleted rows that it had not selected

Found by an independent test of the change that stopped counting cascaded rows towards the `LIMIT`. No release had the bug. `DELETE ... WHERE
quoted IS NULL LIMIT 100` deleted a row that matched only after the statement's own `SET NULL`. With `ORDER BY` on a column without an index, it
deleted more rows than MySQL, which applies the limit to the sort.

## Cause

The statement searched again after a cascade, whatever its order and the table's other foreign keys.

A first fix compared only the columns of the order with the primary key. A later test found that MySQL also sorts for mixed directions, and
when the condition lets it read another index.

## Fix

It searches again only without `ORDER BY`, or in the order of the primary key or its reverse if no other index can serve the condition. The
statement must read no column that a foreign key can update. Its subqueries must be deterministic, and read no table that its cascades reach.

## Tests

`WriteStatementTest.deletionKeepsARowThatItHasNotSelected` and `WriteDifferentialTest.deletionRefillsItsLimitOnlyIfMySqlDoesNotSort`.

Of 500 random deletions, 459 left the same rows as MySQL 8.4. The others do not search again. In most of them MySQL sorted, and then deleted
fewer rows than both the condition and the limit allow, which is [imitated only in part](sorted-delete-passes-cascaded-row.md).

## Cost

In the other cases cascaded rows count, as in release 0.2.0, so the statement can delete fewer rows than MySQL. That remains open as
`delete_limit_counts_cascaded_rows`: the answer depends on MySQL's plan, and a wrong guess deletes rows that it keeps. Speed was not measured.
