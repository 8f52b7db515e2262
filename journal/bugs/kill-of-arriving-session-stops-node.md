# KILL of an arriving routed session stopped the node

**Found by** an independent test of the router, with a load that kills its own connections.

**Symptom.** A node exited with a `NullPointerException` in `StreamTransport.endStreamWith`, before any fault was injected. Killing the ids that routed logins are about to get
repeats it within a minute. Release 0.2.0 also exits with a `NullPointerException` under that load.

**Cause.** The constructor of `StreamTransport` created the `Connection`, whose session registered itself at once. A `KILL` on another thread could find that session
before the field `connection` was assigned, or before the session was marked as routed and as resuming. An exception in the handler of a peer's message is fatal.

**Fix.** A session is registered only when its connection is complete, which also covers the process list and direct connections. A session that throws during `KILL`,
as one does whose event loop has shut down, is logged and counts as not found.

**Test.** `SessionMoveFaultTest.killOfASessionThatHasJustBeenRegisteredSucceeds` and `PeerSessionsTest.exceptionOfASessionDoesNotLeaveTheMessageHandler`.

**Cost.** None.
