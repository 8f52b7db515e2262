# A correlated subquery broke ties in two ways

Found by an independent test of the fix for statements that remove duplicates. Deleting each row whose id is not `(SELECT id ... WHERE email =
c.email ORDER BY created LIMIT 1)` left 479 of 500 addresses. `LATERAL` did the same.

## Cause

The subquery's table was read by index lookups for the first outer rows, and from a hash table for later ones. They order tied rows differently.

## Fix

The binder marks the blocks of a correlated query that depends on the order of its rows, and those nested in it. Their tables keep to their index
lookups. A table without a usable index still gets its hash table.

## Tests

The correlated cases of `TieBreakingTest.deduplicationKeepsOneRowOfEachAddress`.

## Cost

Such a query makes an index lookup for every outer row. Speed was not measured.
