# A delayed request commits after its node's eviction (open)

**Found by** an independent test of the router's fixes.

**Symptom.** A node is cut off from members and clients for 18 s. Five direct clients each send an autocommit `INSERT`, time out and close. After the eviction a read finds nothing, which the manual calls conclusive.
After the node's return four of the rows appear. None does if the node restarts during the cut.

**Cause.** TCP keeps retransmitting the request of a closed socket. A connection without named or table locks outlives its node's eviction, and the node can commit the request before it notices the close.
[The check before a broadcast](bug-commit-outlasts-eviction.md) covers only commits that began before the eviction.

**Open.** No fix was tried. The node cannot tell such a request from a new one, so it would have to close every connection that precedes its return, or refuse its next write.

**Test.** `EvictedCommitTest.requestThatArrivesAfterTheEvictionTakesNoEffect`, expected to fail.
