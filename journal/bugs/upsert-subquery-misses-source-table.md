# A subquery of an upsert could not name the tables of its SELECT

Found by an independent test of the SQL layer. `INSERT ... SELECT ... FROM event ON DUPLICATE KEY UPDATE n = (SELECT ... WHERE x = event.id)`
failed with 1054.

## Cause

The columns that the update reads become extra select items. They were collected before binding, and only outside subqueries.

## Fix

An outer reference that is no column of the target adds its select item when it is bound, and the query is planned again. Collecting names
from the syntax was rejected, because only binding shows whether the subquery's own tables have them.

## Test

`WriteDifferentialTest.subqueryOfAnUpsertReadsTheSelectedTable`.

## Cost

One more planning of the query for each such column. Speed was not measured.
