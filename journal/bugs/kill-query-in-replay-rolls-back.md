# KILL QUERY during a replay rolls back the transaction

**Found by** an independent test of the core.

**Symptom.** A statement that is killed while it replays its transaction gets 1213, although no response would differ, and the transaction loses its locks. Without the `KILL QUERY` it succeeds.

**Cause.** `TransactionReplay.compareResponse` takes the interruption of a replayed statement for a changed response.

**Fix.** The `KILL` marks the client's statement, which fails with 1317 once the replay has finished. A `COMMIT` proceeds.

**Still open** for a replay that takes more than another 2 s, such as one that waits for a lock. It is then interrupted as before: the original transaction no longer exists,
and without a limit the `KILL` would have no effect for up to `innodb_lock_wait_timeout` for each statement.

**Test.** `KillQueryTest.killQueryDuringAReplayFailsOnlyItsStatement`, and the expected failure `LockConflictKnownIssuesTest.killQueryDuringALongReplayFailsOnlyItsStatement`.

**Cost.** A killed statement can end up to 2 s later.
