# One KILL QUERY interrupted two statements of a request

**Found by** an independent test of the fixes of the router. [An earlier fix](kill-query-repeats-after-lost-response.md) made a `KILL` follow its session to the next node.

**Symptom.** In the routed request `SELECT SLEEP(3); UPDATE ...; SELECT SLEEP(2)`, one `KILL QUERY` ended both sleeps if the node's responses were lost.

**Cause.** The outcome of a commit carried the [ids of earlier `KILL` statements](kill-query-interrupts-two-statements.md) only if it ended the request.

**Fix.** It carries them whenever it ends a statement.

**Test.** `SessionMoveFaultTest.killQueryDoesNotInterruptARequestAgainAfterItsCommit`.

**Cost.** Up to 544 bytes in each later commit of that request.
