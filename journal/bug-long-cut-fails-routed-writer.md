# A cut of 7 s fails a routed writer whose replay differs (open)

**Found by** an independent test of the router.

**Symptom.** A routed transaction locks a row and reads a table, which another session then changes. Its node is cut off from the router for 7.3 s. Its `COMMIT` gets 1213, while that of a direct connection succeeds.
It commits after a cut of 5 s, or a pause of 7.5 s.

**Cause.** The transaction [waits for its node](bug-blip-fails-routed-writer.md) until `NodeChannel.isEvictionImminent`, which is after 9 s. TCP's exponential backoff keeps the channel silent beyond that,
although the node is reachable again and is not evicted.

**Open.** No fix was tried. The session could keep waiting while the channel that replaces the silent one is healthy.

**Test.** `RouterKnownIssuesTest.writerWhoseReplayDiffersOutlastsTheRetransmissionDelay`, expected to fail.
