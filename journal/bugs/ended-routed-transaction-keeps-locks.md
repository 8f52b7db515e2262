# The locks of a routed transaction outlast its end by 10 s

**Found by** an independent test of the core.

**Symptom.** A routed transaction whose replay differs waits for its node during a cut of 1.2 s between that node and the router, and its client disconnects. Its row locks and named locks stay for 10 s, so `SKIP LOCKED` skips a free row.
The row locks of a transaction that cannot move likewise stay for up to 10 s after its node's crash, although its client has got 1213 or has rolled back on another node. Its retry waits for its own locks.

**Cause.** In the cut, the node applies the fence before it receives `CLOSE`, and `ChannelEndpoint.abandonFencedStreams` keeps the locks for a takeover. `RoutedSession.onClientClosed` releases them only if the session has no stream.
After the crash, `SessionStatus.withAbortedTransaction` has the next lock owner id, so nobody takes the locks over.

**Fix.** The router keeps a closed stream until a heartbeat acknowledges its `CLOSE`, and no fence covers it meanwhile. If the channel fails first, the router fences the stream, and resumes and closes the session on another node.
That node also releases the locks of a response that was lost.
The end of an aborted transaction, by its error 1213, `ROLLBACK` or a disconnect, takes over the locks of the previous id and releases them. They stay until then, since the client may be acting on them.
A transaction that began `WITH CONSISTENT SNAPSHOT` had no lock owner id, and now has one.

**Tests.** `OrphanedLockTest.disconnectDuringACutReleasesRowLocks`, `disconnectReleasesTheRowLockOfALostResponse`, `abortedTransactionKeepsItsLocksUntilItsError` and `rollbackAfterACrashReleasesTheLocksOfAnUnmovableTransaction`.

**Cost.** A disconnect on a failing channel costs a fence and a takeover. The locks of a routed `WITH CONSISTENT SNAPSHOT` transaction outlast its node's restart like those of other routed transactions.
