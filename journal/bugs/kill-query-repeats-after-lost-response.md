# A killed statement ran again after a lost response

**Found by** an independent test of [an earlier fix](kill-misses-moving-session.md).

**Symptom.** While a node's packets to a router were dropped for 1 s, `KILL QUERY` returned OK. The router repeated the waiting `UPDATE` on another node, where it committed.

**Cause.** `KILL QUERY` returns once a barrier shows that the stream is not fenced. The router may fence it later, without having received error 1317.

**Fix.** `KILL QUERY` returns once the router has acknowledged the response. A ping says how many pings are unanswered, which acknowledges every frame before the latest heartbeat that the router has.
Routers of release 0.2.0 omit the number, and never have more than 8. If the router leaves the stream first, the repeated statement is interrupted on its next node. A request that is still running after 1 s is pinned instead.
A session that has moved after receiving the error is [not interrupted twice](kill-query-interrupts-two-statements.md).

**Limit.** The wait ends when the router has been silent for `eviction_timeout`.

**Test.** `SessionMoveFaultTest.killedStatementIsNotRepeatedAfterItsResponseIsLost`, the two tests after it, and `ChannelAcknowledgementsTest`.

**Cost.** `KILL QUERY` of a routed session waits for two pings instead of a barrier, or nine with a router of release 0.2.0. On a node that is cut off it interrupts at once, but returns after up to `eviction_timeout` instead of 1 s.
A ping has 1 more byte, which release 0.2.0 ignores.
