# Two cuts in succession fail a routed writer whose replay differs (open)

**Found by** an independent test of the router's fixes.

**Symptom.** A router is cut off from a node for 7 s, and 5 s later for 2 s. A transaction there with a row lock, whose replay differs, gets 1213 after 20 s. It commits after one cut of 7.9 s.

**Cause.** The second cut drops the old channel's retransmission at 13 s, and the next comes after the [doubled silence timeout](long-cut-fails-routed-writer.md).
A transaction that had had no response since a move [waited for only 9 s](delayed-takeover-loses-named-lock.md), so one cut sufficed for it, however long ago the move was.

**Fix of the second case.** A node sends `RESUMED` once it has taken over the locks, if the router has asked for that frame. The shorter wait now applies only until then. It costs one frame for each moved transaction, and needs both ends at release 0.5.0.

**Open.** The two cuts, and a cut that begins before `RESUMED`. No fix was built.

- A longer timeout only moves the limit, and delays the 1213 of a channel that never recovers, which `holderLeavesAChannelThatStaysSilentAfterAReconnection` bounds at 21 s.
- The stream would have to continue on the new channel to the same node. Both ends would then keep every frame until it is acknowledged, and the new connection would have to join the old one's event loop.

**Tests** (`repeated_cut_fails_routed_writer`). `LockHolderMoveTest.idleHolderWhoseReplayDiffersOutlastsTheRetransmissionDelayAfterAMove`, and `holderWhoseReplayDiffersOutlastsTwoRetransmissionDelays`, which is expected to fail.
