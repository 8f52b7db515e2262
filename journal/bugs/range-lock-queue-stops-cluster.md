# A long queue for a range stopped every node

**Found by** an independent test (`range_lock_queue_stops_cluster`). With 8,000 buyers queued for a range, one wait of its holder stopped all nodes for 21 s.

**Cause.** The search for a cycle listed all later waiters for each waiter. Choosing a rank and ending a wait also visited every waiter for a range.

**Fix.** Awaited locks are in interval trees that know the queue order, a search removes what it has visited, and a waiter watches one blocker. See [the cost of an entry](../entry-cost.md).

The check for the kind also found a `StackOverflowError` on the apply thread, when one request closed a cycle with each of 8,000 yielding statements. `breakCycles` no longer recurses.

**Test.** The phases `waits`, `wait of the holder`, `cancellations` and `releases` of `LockTableCostTest`, and its `YIELDING_STATEMENTS`.
