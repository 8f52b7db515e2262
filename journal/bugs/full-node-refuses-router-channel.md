# A node at max_connections refuses a router's channel

**Found by** an independent test of the router.

**Symptom.** A router starts while two of three nodes are at `max_connections`. When the third crashes, its routed sessions get 1047 although a quorum serves.
They move without an error if the router has connected before the nodes were full.

**Cause.** A channel starts as a MySQL connection. `LoopConnections.admitConnection` sends 1040 instead of the greeting, before the router can identify itself.

**Fix.** A refused socket stayed open for 2 s anyway. In that time the node now accepts the request for a channel, which a router sends after 1040 too. The certificates are checked as for any channel.
Both sides need this release.

**Test.** `RouterProcessFaultTest.sessionMovesToANodeThatWasFullWhenTheRouterStarted`. Its setup now repeats a login that gets 1040, since the router can reach the full nodes first.

**Cost.** A refused client that does not close its socket sees the end of the stream after 2 s instead of at once.
