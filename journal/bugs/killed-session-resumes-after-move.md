# A killed routed session resumed on another node

**Found by** an independent test of session moves.

**Symptom.** `KILL` returned while the session's node could not reach the router. The router moved the session, and its transaction committed.

**Cause.** The only trace of the kill was a frame on the stream that the router had left.

**Fix.** The node that kills a routed session sends a notice to every node of the view, and reports success once all have answered. Each closes any copy that it has, and refuses to resume
that connection id for 30 minutes. Waiting for the router's confirmation was rejected: a silent router, whose sessions are the likeliest to be killed, would hold `KILL` up for minutes.

**Limits.** The notices are in memory, so a node that restarts or joins later has none. An interrupted statement whose response is lost runs again after `KILL QUERY`.

**Test.** `MovedSessionTest.killedSessionResumesOnNoNode`.

**Cost.** The session ends at once, but while a member is silent the answer to `KILL` waits for its return or eviction. The notice is an ordinary kill request to release 0.2.0, which does not remember it.
