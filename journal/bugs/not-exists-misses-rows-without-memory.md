# A correlated subquery missed rows without spare memory

`DELETE FROM purchase WHERE NOT EXISTS (SELECT 1 FROM ticket WHERE purchase_id = purchase.id)` deleted purchases that had tickets, if
the hash table of the subquery did not fit in the spare memory.

## Cause

A join starts with index lookups and switches to a hash table. If memory is scarce, `HashLookup` abandons the table and returns to the
lookups. `TableInput` had put the join's filter above both. A covering lookup does not decode a column whose only use is a
condition that its key range enforces, so the filter read the value that the abandoned scan had left in the slot.

## Fix

The filter now belongs to the hash table's rows alone. The fallback is a complete alternative with a filter of its own, which before was
evaluated twice for each row. Decoding the column in every lookup would also have been right, but would slow the common case for the sake
of the rare one. `SpillTest` has the case.
