# One request that closed thousands of cycles stopped all nodes

Found by an independent test (`many_soft_cycles_stop_cluster`): with 6,000 buyers queued behind a range, one request of the range's blocker stopped all commits for 32 s.

## Cause

`LockScheduler.breakCycles` started a new search for each cycle, and let one request pass. Each search visited all requests behind the range, so the work was quadratic.

## Fix

If the request that passes is the one that the search has reached last, a new search would repeat all earlier steps, so the old one continues. The decisions are the same.
`LockTableCostTest` has the scenarios `WAITERS_BEHIND_RANGE` and `WAITERS_BEHIND_TABLE_LOCK`. Visiting the successors lazily would have helped only while no other waiters precede those in the cycles.

That left every cycle quadratic that is broken further from the request, or by a yielding call. Version 5 has to keep those decisions, and so their cost.
From version 6 on, a wait breaks eight cycles singly, and all others with a constant number of traversals (`BulkCycleSearch`; the options are in [entry-cost.md](../entry-cost.md)).

## Tests

`LockTableCostTest` counts the steps in 300 random wait-for graphs, at one size and at ten times that; 76 of them failed without the bulk search.
`ManyCyclesTest` checks in such graphs that no cycle remains, that two nodes decide alike, and that each victim has a cycle that no reordering removes.
