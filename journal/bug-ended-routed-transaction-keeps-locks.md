# The locks of a routed transaction outlast its end by 10 s (open)

**Found by** an independent test of the core.

**Symptom.** A routed transaction whose replay differs waits for its node during a cut of 1.2 s between that node and the router, and its client disconnects. Its row locks and named locks stay for 10 s, so `SKIP LOCKED` skips a free row.
The row locks of a transaction that cannot move likewise stay for up to 10 s after its node's crash, although its client has got 1213 or has rolled back on another node. Its retry waits for its own locks.

**Cause.** In the cut, the node applies the fence before it receives `CLOSE`, and `ChannelEndpoint.abandonFencedStreams` keeps the locks for a takeover. `RoutedSession.onClientClosed` releases them only if the session has no stream.
After the crash, `SessionStatus.withAbortedTransaction` has the next lock owner id, so nobody takes the locks over.

**Open.** No fix was tried. In both cases another node could take the locks over and release them.

**Test.** `OrphanedLockTest.disconnectDuringACutReleasesRowLocks` and `rollbackAfterACrashReleasesTheLocksOfAnUnmovableTransaction`, expected to fail.
