# KILL of an arriving routed session stops the node (open)

**Found by** an independent test of the router, with a load that kills its own connections.

**Symptom.** A node exited with a `NullPointerException` in `StreamTransport.endStreamWith`, before any fault was injected. Killing the ids that routed logins are about to get
repeats it within a minute. Release 0.2.0 also exits with a `NullPointerException` under that load.

**Cause.** The constructor of `StreamTransport` creates the `Connection`, whose session registers itself at once. A `KILL` on another thread can find that session
before the field `connection` is assigned. An exception in the handler of a peer's message is fatal.

**Not fixed.** It was found too late for a fix to be tested. `endStreamWith` could schedule its task on the channel's event loop, which runs the constructor, without reading `connection`.

**Test.** `ArrivalKnownIssueTest`.
