# A locking index scan leaves its rejected rows unlocked (open)

**Found by** an independent test of the core.

**Symptom.** `WHERE event_id = 2 AND seat = 7 FOR UPDATE` scans the index of `event_id`. Another session sets `seat = 7` in one of those rows by its primary key, without a wait.
The holder's `COMMIT` gets 1213 if it has written. On MySQL 8.4 the update waits. The data stays right.

**Cause.** The scan locks its range of the index and the rows of its result, and that update changes neither.

**Open.** No fix was tried.

**Test.** `MissingLockKnownIssuesTest.updateWaitsForARowThatALockingIndexScanHasRejected`, expected to fail.
