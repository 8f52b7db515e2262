# A large request that passed a waiting range stopped every node

**Found by** an independent test (`lock_request_behind_range_waiter_stops_cluster`). An `INSERT` of 5,000 rows, for whose transaction two range updates waited, stopped all nodes for 41 s.

**Cause.** Each key queued, closed a cycle and passed. For each, the table copied the rest of the request and visited all locks of the holder several times.

**Fix.** The keys of a request share one search for the holder's dependents, and a request is copied and accounted only once it waits. See [the cost of an entry](../entry-cost.md).

**Test.** The phases `inserts`, `upgrades` and `ranges` of `LockTableCostTest`, and its `UPGRADES_PAST_WAITERS`.
