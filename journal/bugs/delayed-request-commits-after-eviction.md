# A delayed request commits after its node's eviction

**Found by** an independent test of the router's fixes.

**Symptom.** A node is cut off from members and clients for 18 s. Five direct clients each send an autocommit `INSERT`, time out and close. After the eviction a read finds nothing, which the manual calls conclusive.
After the node's return four of the rows appear. None does if the node restarts during the cut.

**Cause.** TCP keeps retransmitting the request of a closed socket. A connection without named or table locks outlives its node's eviction, and the node can commit the request before it notices the close.
[The check before a broadcast](commit-outlasts-eviction.md) covers only commits that began before the eviction.

**Fix.** The node cannot tell such a request from a new one, but a client that waits for each response sends its request after the previous one. `DelayedRequestGuard` therefore refuses writes and DDL with 1047
if the node has been outside the primary component since that response. If further requests are queued behind such a one, no response proves them current, and the connection is closed at its next write.
A router needs none of this, since it fences a closed stream.

**Tests.** `EvictedCommitTest.requestThatArrivesAfterTheEvictionTakesNoEffect` and `DelayedRequestTest`.

**Cost.** A direct connection that was idle through its node's eviction or loss of quorum gets one 1047 if its first request writes. A blip changes nothing.
