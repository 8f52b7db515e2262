# A killed statement runs again after a lost response (open)

**Found by** an independent test of [an earlier fix](bug-kill-misses-moving-session.md).

**Symptom.** While a node's packets to a router were dropped for 1 s, `KILL QUERY` returned OK. The router repeated the waiting `UPDATE` on another node, where it committed.

**Cause.** `KILL QUERY` returns once a barrier shows that the stream is not fenced. The router may fence it later, without having received error 1317.

**Not fixed.** `KILL QUERY` would have to wait until the router has the error, and the channel has no acknowledgement of responses. No attempt was made.

**Test.** `RouterKnownIssuesTest.killedStatementIsNotRepeatedAfterItsResponseIsLost`.
