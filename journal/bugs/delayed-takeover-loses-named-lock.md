# A routed session loses its named locks if their takeover is late

**Found by** an independent test of the router's fixes.

**Symptom.** Another session gets the named lock of a routed one, whose connection is closed later. No node restarts or is evicted.

- A transaction whose replay differs moves, as after a TCP reset, to a node that is just being cut off from the router for 7.5 s.
- A router pauses for 20 s while another session waits for one of the holder's row locks.

**Cause.** A node keeps the named locks of an ended stream for 10 s. In the first case the transaction waits 13 s for a node that has not received its resumption.
For writers that was a regression of [the longer wait](long-cut-fails-routed-writer.md). In the second, `StreamTransport.releaseLocks` ends the stream after 10 s of silence.

**Fix.** A writer that has had no response on its stream leaves after 90% of `eviction_timeout` again. Nodes report whether a transaction that has only read holds named locks, and such a one waits no longer than a writer.
A node that aborts the transaction of a silent router keeps the stream, and with it the named locks, until the router's next frame.

**Tests.** `LockHolderMoveTest.writerLeavesTheSilentTargetOfItsMoveWithinTheTakeoverTimeout`, `readerKeepsItsNamedLockIfTheTargetOfItsMoveIsSilent` and
`namedLockOutlastsTheLossOfRowLocksDuringAPauseOfTheRouter`.

**Cost.** A resumption had no acknowledgement, so a writer that had been idle since a completed move also left, and [got 1213 from a cut of 7 s](repeated-cut-fails-routed-writer.md) if its replay differed.
That applied to a reader with named locks too.
