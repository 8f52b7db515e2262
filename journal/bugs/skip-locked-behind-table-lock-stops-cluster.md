# SKIP LOCKED behind a waiting table lock stopped every node

**Found by** an independent test (`skip_locked_behind_table_lock_stops_cluster`). A read of 5,000 rows by a transaction with 30,000 locks stopped all nodes for 18 s.

**Cause.** Each candidate row searched the wait-for graph, to learn whether the table lock waits for the transaction anyway.

**Fix.** A command asks that once for each table and mode. `RowAvailability` tests one waiter of each category instead of all. See [the cost of an entry](../entry-cost.md).

**Test.** The two `SKIP LOCKED` phases of `LockTableCostTest`.
