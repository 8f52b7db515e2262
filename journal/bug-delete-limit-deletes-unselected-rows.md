# DELETE with LIMIT deleted rows that it had not selected

Found by an independent test of the change that stopped counting cascaded rows towards the `LIMIT`. No release had the bug. `DELETE ... WHERE
quoted IS NULL LIMIT 100` deleted a row that matched only after the statement's own `SET NULL`. With `ORDER BY` on a column without an index, it
deleted more rows than MySQL, which applies the limit to the sort.

## Cause

The statement searched again after a cascade, whatever its order and the table's other foreign keys.

## Fix

It searches again only without `ORDER BY` or in the order of the primary key, and only if no foreign key can update the table's rows.

## Tests

`WriteStatementTest.deletionKeepsARowThatItHasNotSelected`.

## Cost

In the other cases cascaded rows count, as in release 0.2.0, so the statement can delete fewer rows than MySQL. Speed was not measured.
