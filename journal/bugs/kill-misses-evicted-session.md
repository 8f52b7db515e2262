# KILL misses a session on an evicted node

**Found by** an independent test of the core, which checked a record of requests under long cuts.

**Symptom.** `KILL` of a direct session whose node is cut off waits for the eviction, and then gets 1094. After that node has rejoined, the session
is still open, and can commit its transaction. Release 0.2.0 does the same. `KILL` also gets 1094 for a routed session that has lost an awaited row lock
because its router was silent. That session resumes when the router returns; no test of the project shows this case.

**Cause.** `PeerSessions` asks only the nodes of the view, and reports "not found" once they have answered. A node that leaves the primary component closes only
the connections that hold named or table locks.

**Not fixed yet.** Another error could say that the session's node is unreachable. Closing every direct session at an eviction would make 1094 true, and also fix
[the delayed request](delayed-request-commits-after-eviction.md), but would close the connections of monitors.

**Test.** `EvictedSessionKillTest`, an expected failure.

## Closed

`KILL` answers 1094 only while the view has every member, and 1047 otherwise. The id's origin does not narrow that, since a routed session keeps its id on any node.
A node also remembers the users of the routed sessions that have left it. A `KILL` that finds only such a record first tells every node not to resume the session, so that its 1094 is true.

Tests: `EvictedSessionKillTest`, and `LockHolderMoveTest.killEndsASessionThatHasLostItsRowLocksDuringAPauseOfTheRouter`.
