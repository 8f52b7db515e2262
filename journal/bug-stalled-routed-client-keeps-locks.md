# A routed client that stops reading between requests has no write timeout

**Found by** an independent test of clients.

**Symptom.** A [batch that hangs](bug-pipelined-batch-hangs.md) behind a router still held its row locks after 70 s, with `net_write_timeout = 10`. The process list showed `Sleep`.
A direct connection is closed at that timeout.

**Cause.** `RoutedSession.forwardInput` holds back the next request while the client has pending output. The node has sent every response, so `ConnectionTimeouts` applies `wait_timeout`,
which is 8 hours. The router has no write timeout of its own.

**Fix.** The router reports the start and end of such a stall, and the node applies the session's `net_write_timeout` meanwhile.

**Test.** `StalledClientTest`.

**Cost.** Two `CREDIT` frames for each stall, with an additional byte. A node of release 0.2.0 ignores that byte, so the timeout needs an upgraded node and router.
