# A move closed sessions whose prepared statements did not fit

**Found by** an independent test of the router.

**Symptom.** A blip closed a routed session if the sessions of its next node had filled their memory.

**Cause.** Restoring a prepared statement was refused like a new one. Drivers' statement caches keep that memory full.

**Fix.** What does not fit is charged to a second pool of the same size, which only moves use. It holds all statements of one failed node, and counts towards the client memory, so the heap budget stands.

**Rejected.** No limit, which could exhaust the heap. Trying another node, since all caches fill alike.

**Test.** `RouterProcessFaultTest.sessionOutlivesAPauseWhileTheOtherNodesHaveNoRoomForItsStatements`.

**Cost.** Until those sessions leave, queries have less memory. What fits in neither pool [stays with the router](move-closes-session-beyond-statement-pool.md).
