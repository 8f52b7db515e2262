# Two cuts in succession fail a routed writer whose replay differs (open)

**Found by** an independent test of the router's fixes.

**Symptom.** A router is cut off from a node for 7 s, and 5 s later for 2 s. A transaction there with a row lock, whose replay differs, gets 1213 after 20 s. It commits after one cut of 7.9 s.

**Cause.** The second cut drops the old channel's retransmission at 13 s, and the next comes after the [doubled silence timeout](long-cut-fails-routed-writer.md).
A transaction that has had no response since a move [waits for only 9 s](delayed-takeover-loses-named-lock.md), so one cut suffices for it.

**Open.** No fix was tried. The stream would have to continue on the new channel to the same node.

**Test.** `LockHolderMoveTest.holderWhoseReplayDiffersOutlastsTwoRetransmissionDelays`, expected to fail.
