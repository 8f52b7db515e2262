# A move closed a session whose statements fitted in neither pool

**Found by** an independent test of the router (`move_closes_session_beyond_statement_pool`).

**Symptom.** After the crash of a node with a heap of 4 GiB, nodes with 300 MiB closed its routed sessions.

**Cause.** A resumption restored all prepared statements at once, and failed if [both pools](move-closes-sessions-with-cached-statements.md) were full.

**Fix.** The router holds every statement anyway. The node keeps only the id of one that does not fit, and fetches it when a command names it. It drops it again after the response, unless it now fits or has state that the router lacks.

**Rejected.** Spilling to a file, which needs a descriptor for each session and blocks an event loop on a stalled disk. Limiting each node by the smallest heap, which refuses statements that are accepted today.

**Cost.** One more round trip to the router for each use of such a statement. `Prepared_stmt_count` omits it. The session is still closed behind a router of release 0.4.0, or one that has discarded its state at its own memory limit.

**Tests.** `FullStatementPoolTest` and `RouterProcessFaultTest.sessionsOutliveTheCrashOfANodeWithALargerHeap`.
