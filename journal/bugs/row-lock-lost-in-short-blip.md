# A blip took a row lock from its holder

**Found by** an independent check of client histories under faults. The design had admitted it.

**Symptom.** While a worker held `FOR UPDATE`, its node was paused or cut off for 1.2 s, or its router was paused. A second worker got the lock and read the same
unpaid order, and the first got 1213.

**Cause.** Waiters revoked the locks of any node that was silent for 150 ms. A routed session had 300 ms to move, and a silent router 200 ms.

**Fix.** Only what no client can have seen is revoked early: positions in a queue, and the locks of autocommit statements. Those are marked by an owner identity
that the format already allowed, so this needs no cluster version. All other locks last until the view drops their node. A routed session has `eviction_timeout`
to take its locks over: after it left a node, after that node's restart, and, from cluster version 4, after its shutdown, which changes the view at once.
A node gives up the transactions of a silent router after the same time.

Keeping locks longer makes it costly to keep one that nobody will take over. A node that returns from a cut can execute a request that the router has long
repeated elsewhere, so it keeps only locks that it reported before the stream's fence.

**Considered.** Revoking a transaction's update locks early as well. Their later use for a write would then need another round while the hot row is held.

**Tests.** `RowLockTest`: `awaitedLockOfASilentNodeOutlastsTheBlip`, `laggingNodeKeepsItsLocksAndItsGrants`, `movableLockAwaitsItsTakeover`, and the bounds
`evictionTakesALockAndFailsItsHolder`, `movableLockEndsAfterTheEvictionTimeout`. `RouterFailoverTest.silentRouterKeepsALockFromAWaiterDuringABlip`. They replace
those that asserted the early revocation. The history check no longer excuses a second charge because some user of the row took over 100 ms.

**Cost.** Availability: a row that a transaction of a stalled or crashed node has locked stays locked until the node returns or is evicted, 10 s by default, instead of
150 ms. So do the rows of a crashed router. There is a new lock command at cluster version 4. Speed was not measured.
