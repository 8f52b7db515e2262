# A large request waits for a probe after its node has recovered

**Found by** an independent test of [the fix for large requests](large-request-after-idle-moves-is-lost.md), which caused it. That fix stays, because a session was closed without it.

**Symptom.** A routed transaction ran a query of several seconds, and its node then paused for 0.4 s. A request of 2 MB, sent 0.6 s after the pause, took 4.8 s instead of 0.3 s. Its result was right.
With the router's memory for sessions exhausted, a session that was 64 to 128 KiB below its share got no answer before its client's timeout of 15 s.

**Cause.** `RoutedSession.startRequest` holds a request above 1 MiB while a probe replays the transaction on another node, even if the session's own channel is healthy again.
If `chargeMemory` ends that probe after the router has stopped reading from the client, nothing starts the request.

**Fix.** The request waits only while its channel is failing. It starts when the channel recovers, or when the memory limit ends the probe.

**Test.** `LargeRequestProbeTest`.

**Cost.** None is known. Speed was not measured separately; see [the cost of all fixes](../cost-of-fixes.md).
