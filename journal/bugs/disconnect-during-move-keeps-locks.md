# A client that disconnected during a move kept its locks

**Found by** an independent test of the router.

**Symptom.** Of 60 routed clients that disconnected during a node's pause of 1.3 s, three kept their row locks, and one its named lock, for 10 s after it. None did if they disconnected after their moves.

**Cause.** `ABANDON` makes the old node keep the locks for the move. While `RoutedSession` awaited its fence it had no stream, so `close` told no node that the session had ended.
A `CLOSE` that reached the next node before its takeover had the same effect.

**Fix.** The router completes the move of a disconnected client, without its request, and closes the new stream. A node defers `CLOSE` until its resumption has ended.

**Test.** `LockHolderMoveTest.disconnectDuringAMoveReleasesRowLocks`.

**Cost.** One replay whose result nobody needs. If no channel is healthy at that moment, the locks still expire after `eviction_timeout`.
