# A cut of 7 s failed a routed writer whose replay differed

**Found by** an independent test of the router.

**Symptom.** A routed transaction locks a row and reads a table, which another session then changes. Its node is cut off from the router for 7.3 s. Its `COMMIT` gets 1213, while that of a direct connection succeeds.
It commits after a cut of 5 s, or a pause of 7.5 s.

**Cause.** The transaction [waited for its node](blip-fails-routed-writer.md) only until its channel had lagged for 9 s. TCP's exponential backoff kept the channel silent for 13 s, although the node was reachable again.
A node that was catching up after a blip counted as lagging too. The node had the same mistake: after 10 s of that silence it gave the row locks to a waiter.

**Fix.** The transaction leaves only if its node reports that it is not primary, or its channel is silent for `eviction_timeout`. Both ends double that timeout if they complete
another TLS handshake during the silence. Named locks [no longer need an early move](waiting-transaction-loses-named-lock.md).

**Tests.** `LockHolderMoveTest.holderWhoseReplayDiffersOutlastsTheRetransmissionDelay` and `holderWhoseReplayDiffersWaitsWhileItsNodeAnswersAsPrimary`.
The former failed intermittently while the first late heartbeat ended the doubling for the other old pings; `ChannelHealthTest` covers that.
On real processes the holder commits ahead of a waiter after cuts of 7.3 and 8 s.

**Cost.** Those commits still waited for TCP, until 14 and 13 s after the start of the cut. For a node that stays away, 1213 comes after 10 s instead of 9.
If a router's machine fails and the router is back within 10 s, its old row locks last 20 s instead of 10.
