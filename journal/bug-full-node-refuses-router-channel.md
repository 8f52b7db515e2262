# A node at max_connections refuses a router's channel

**Found by** an independent test of the router. Still open; no fix was tried.

**Symptom.** A router starts while two of three nodes are at `max_connections`. When the third crashes, its routed sessions get 1047 although a quorum serves.
They move without an error if the router has connected before the nodes were full.

**Cause.** A channel starts as a MySQL connection. `LoopConnections.admitConnection` sends 1040 instead of the greeting, before the router can identify itself.

**Test.** `RouterProcessFaultTest.sessionMovesToANodeThatWasFullWhenTheRouterStarted`, which is expected to fail.
