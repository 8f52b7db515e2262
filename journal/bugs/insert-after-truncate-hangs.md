# An INSERT after another session's TRUNCATE never ended

**Found by** an independent test, `insert_after_truncate_hangs_with_locks`.

**Symptom.** The `INSERT` of an earlier transaction looped for ever with its row locks, and ignored `KILL`.

**Cause.** `TRUNCATE` deletes the counter's record of reservations. The next reservation created it again with version 1, which the node ignored as outdated, and so asked again.

**Fix.** A result that does not follow the known record is a conflict, so the transaction is replayed on the new table. A worker's wait for ids checks for interruption.

**Test.** `AutoIncrementTest.earlierTransactionIsReplayedOnAReplacedCounter`.
