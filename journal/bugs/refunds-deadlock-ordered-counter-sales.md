# Sales deadlocked beside refunds

In an independent test (`refunds_deadlock_ordered_counter_sales`), sales that decremented a counter and then updated another row got 1213 while refunds returned units. A history check once saw
the same error for `SET remaining = GREATEST(remaining - 3, 0)` as the first statement of a transaction.

## Cause

A sale whose guard became false during its wait was executed again, and kept its increment lock. Its next request for the row, for the "sold out" read of a starving statement or for an ordinary update,
was therefore an upgrade. It passed other buyers, and then waited for them or took their units.

## Fix

The next execution releases an increment lock that no delta of the transaction needs. Likewise the request of a delta releases the shared lock with which an earlier execution has read its counter, since two such holders
could not both increment it. A first statement thus holds nothing on its counter while it waits for the row. `HotCounterTest` has the released lock, the clamped sale and a simulated load with refunds.
