# A routed client that stops reading between requests has no write timeout

**Found by** an independent test of clients.

**Symptom.** A [batch that hangs](pipelined-batch-hangs.md) behind a router still held its row locks after 70 s, with `net_write_timeout = 10`. The process list showed `Sleep`.
A direct connection is closed at that timeout.

**Cause.** `RoutedSession.forwardInput` holds back the next request while the client has pending output. The node has sent every response, so `ConnectionTimeouts` applies `wait_timeout`,
which is 8 hours. The router has no write timeout of its own.

**Fix.** The router reports the start and end of such a stall, and the node applies the session's `net_write_timeout` meanwhile.

**Test.** `StalledClientTest`.

**Cost.** Two `CREDIT` frames for each stall, with an additional byte. A node of release 0.2.0 ignores that byte, so the timeout needs an upgraded node and router.

**A slow reader is closed too, as by MySQL.** An independent test of this fix reported that a routed client that pipelines and reads 12 KB/s is now closed. The kernel reports a socket as writable only when much of its send buffer is free,
so a server sees no progress for longer than `net_write_timeout`. One run of 170 s sent 100,000 pipelined queries with results of 1 KB, at the default timeout of 60 s:

| The client reads | MySQL 8.4 | Through a router | Directly |
|---|---|---|---|
| 3, 6, 12, 16 or 20 KB/s | Closed | Closed | Open |
| 24 KB/s | Closed | Open | Open |
| 48 KB/s | Open | Open | Open |

The router closed no reader that MySQL kept, and no promise says more, so nothing was changed. Such a client needs a larger `net_write_timeout`.
