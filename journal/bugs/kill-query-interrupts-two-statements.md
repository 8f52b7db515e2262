# One KILL QUERY interrupted two statements

**Found by** the author of [an earlier fix](kill-query-repeats-after-lost-response.md), which caused it. An independent test reproduced it on real processes.

**Symptom.** A routed client got error 1317 and sent its next statement. If its node paused or crashed before `KILL QUERY` returned, that statement got 1317 too.

**Cause.** The next node compared request indexes to tell whether the router had received the error. Routers of release 0.2.0 sent no index, and the `KILL` had none if the first node failed before it answered.

**Fix.** The response carries the id of the `KILL` in the session's state, which every router stores without reading it. A node does not interrupt a session that has arrived with that id. The indexes are gone.

**Test.** `SessionMoveFaultTest.killQueryDoesNotInterruptTheNextStatementAfterTheFirstNodeFailsToAnswer`.

**Cost.** One signature for each `KILL QUERY`, and up to 544 bytes of state for the latest 64 ids of a session.
