# KILL QUERY during a replay rolls back the transaction

**Found by** an independent test of the core.

**Symptom.** A statement that is killed while it replays its transaction gets 1213, although no response would differ, and the transaction loses its locks. Without the `KILL QUERY` it succeeds.

**Cause.** `TransactionReplay.compareResponse` takes the interruption of a replayed statement for a changed response.

**Open.** No fix was tried. The replay would have to finish before the interruption fails the client's statement.

**Test.** `LockConflictKnownIssuesTest.killQueryDuringAReplayFailsOnlyItsStatement`, an expected failure.
