# Range locks of a counter's holders stopped all nodes

**Found by** the step counts of random wait-for graphs (`range_upgrades_stop_cluster`). SQL reaches it: 9,000 transactions each incremented one hot counter, and then ran `SELECT id FROM events WHERE id < 5 FOR SHARE`.
Three nodes on three busy cores committed nothing for 20 s, and thousands of statements got 1047. `BETWEEN 1 AND 5` did not show it.

**Cause.** Such a range passes the increment locks of the other waiting holders, like an upgrade of the key, but no index knew that. Each request tested all holders, each search for a cycle all ranges,
and so did the `HolderMonitor` for each holder, while it blocked the apply thread. Each release then woke all ranges, although only one could be granted.

**Fix.** The grants are the same in every cluster version. [The cost of one log entry](../entry-cost.md#ranges-that-contain-an-incremented-counter) has the design and its cost.

**Tests.** `LockTableCostTest.requestsForIncrementedCountersGrowAboutLinearly`, `RangeUpgradesTest`.
