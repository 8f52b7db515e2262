# The named and table locks of an evicted node returned while it caught up

**Found by** an independent test of the core.

**Symptom.** Both kinds were free after the eviction. When the node returned, its dead session held them again, for 8 s with a backlog of 300 MB.

**Cause.** A lock's row counts while its member is in the view, which a member rejoins before it catches up. Only that member deleted its rows.

**Fix.** From cluster version 4, every node deletes the rows that no longer count. A member that returns before that check, which runs every 250 ms, still deletes its own.

**Test.** `CrossNodeLockTest.locksOfAnEvictedNodeStayFreeWhenItReturns`.

**Cost.** A router that is stalled for a further eviction timeout after the eviction can no longer take a named lock over, even if nobody else has taken it.
