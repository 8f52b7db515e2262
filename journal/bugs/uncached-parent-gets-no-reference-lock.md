# A child locked no parent that was not cached

In an independent test (`uncached_parent_gets_no_reference_lock`), another transaction deleted the parent of an uncommitted child whose check had missed the cache. The inserter's `COMMIT` got 1213.

## Cause

An execution that left the event loop was rolled back, but kept its accesses and pending locks. The check had recorded its access before the miss, and only a new access added a lock.
For the same reason an uncached absent parent gave 1452 without waiting for its insert, a second delta found a stale reservation, and the rolled-back delta became a certified read of its row.

## Fix

A move to a worker discards the execution, as a restart does (`StatementControl.discardExecution`). A discarded execution also forgets its references in `ParentLocks`, which made the next one defer a parent lock.
`ForcedFallbackLockTest` compares the locks and verdicts of generated transactions with and without forced cache misses, thread changes and restarts. It also has the absent parent, and `HotCounterTest` the delta.
