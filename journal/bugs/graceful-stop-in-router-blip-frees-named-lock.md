# A graceful stop during a router's blip freed a named lock

**Found by** an independent test of the core.

**Symptom.** The node of a routed `GET_LOCK` holder got SIGTERM while the router was paused. A waiter got the lock while the holder's connection was open,
and the holder was closed when the router resumed.

**Cause.** A named lock counts only while its member is in the view, and a stopping node left the view as soon as it had closed its connections.

**Fix.** Before it leaves, the node waits until the locks of its routed sessions are taken over, or their takeover timeout has passed.
Row locks already outlast the departure, and a session with table locks cannot move.

**Test.** `RouterProcessFaultTest.namedLockOutlivesAGracefulStopWhileTheRouterIsPaused`.

**Cost.** A graceful stop takes up to 10 s longer if a routed holder cannot move.
