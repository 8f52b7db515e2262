# KILL QUERY repeats after an explicit COMMIT

**Found by** an independent test of [the fix for autocommit statements](bug-kill-query-repeats-after-commit-in-request.md). **Open**; no fix was tried.

**Symptom.** One `KILL QUERY` can interrupt two statements of a routed multi-statement request, if a `COMMIT` lies between them and the session moves.

**Cause.** The commit of `COMMIT` precedes its statement, so `SessionExporter.describeCommit` omits the ids of earlier `KILL` statements from its outcome.

**Test.** `SessionMoveFaultTest.killQueryDoesNotInterruptARequestAgainAfterAnExplicitCommit`.
