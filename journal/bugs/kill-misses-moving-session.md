# KILL missed a session that was about to move

**Found by** an independent test of the core under pauses.

**Symptom.** `KILL QUERY` was sent as the session's node paused. It returned OK or 1094, yet the waiting `UPDATE` went on and committed. `KILL` got 1094.

**Cause.** Each node was asked once. The healthy ones answered before the session arrived, and the paused one later answered for the copy that the router had left.

**Fix.** Until a node has found the session, all are asked again every 100 ms. A node gives no answer while it resumes the session, or for 2 s after it has left. After `KILL QUERY` of a routed session it first
learns from a read barrier whether the stream is fenced. The messages are unchanged; nodes of release 0.2.0 repeat their first answer.

**Rejected.** Pinning the statement first, after which a crash would close the session. Remembering the request for a later arrival, which could interrupt the next statement.

**Limit.** A statement still runs again if a blip begins after its interruption and before the response reaches the router.

**Test.** `SessionMoveFaultTest.killReachesASessionThatMovesAfterTheRequest`.

**Cost.** `KILL QUERY` of a routed session waits for a barrier, for at most 1 s. Error 1094 for a session that has just moved and ended can take 2 s.
