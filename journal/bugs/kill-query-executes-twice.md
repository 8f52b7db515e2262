# KILL QUERY is executed twice

**Found by** an independent test of the fixes of the router.

**Symptom.** Without any fault, one `KILL QUERY` also interrupts the next statement of a routed client that sends it at once. On one loaded node, 8 of 9,130 did.

**Cause.** `ExecutionContext.killConnection` starts the `KILL` on the event loop. If it has to wait for the outcome, the statement restarts on a worker and sends a second request with a new id.

**Fix.** The `KILL` of a routed session moves to a worker before it sends its request.

**Test.** `KillQueryTest.killQueryReachesItsTargetOnce`.

**Cost.** A routed `KILL` uses a worker thread. Speed was not measured separately; see [the cost of all fixes](../cost-of-fixes.md).
