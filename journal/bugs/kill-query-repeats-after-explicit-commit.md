# KILL QUERY repeats after an explicit COMMIT

**Found by** an independent test of [the fix for autocommit statements](kill-query-repeats-after-commit-in-request.md).

**Symptom.** One `KILL QUERY` can interrupt two statements of a routed multi-statement request, if a `COMMIT` lies between them and the session moves.

**Cause.** The commit of `COMMIT` precedes its statement, so `SessionExporter.describeCommit` omits the ids of earlier `KILL` statements from its outcome.

**Fix.** The outcome has the ids that arrived before the statement started. A `KILL` of the statement itself still follows it to the next node.

**Test.** `SessionMoveFaultTest.killQueryDoesNotInterruptARequestAgainAfterAnExplicitCommit`.

**Cost.** None is known. Speed was not measured separately; see [the cost of all fixes](../cost-of-fixes.md).
