# A client that disconnects during a move keeps its locks

**Found by** an independent test of the router. **Open**; no fix was tried.

**Symptom.** Of 60 routed clients that disconnected during a node's pause of 1.3 s, three kept their row locks, and one its named lock, for 10 s after it. None did if they disconnected after their moves.

**Cause.** `ABANDON` makes the old node keep the locks for the move. While `RoutedSession` awaits its fence it has no stream, so `close` tells no node that the session has ended. The locks expire after `eviction_timeout`.

**Test.** `RouterKnownIssuesTest.disconnectDuringAMoveReleasesRowLocks`.
