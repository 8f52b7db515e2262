# A locking scan of a secondary index leaves its rejected rows unlocked (open)

**Found by** an independent test of the core.

**Symptom.** After `SELECT COUNT(*) ... WHERE event_id = 2 AND seat = 7 FOR UPDATE`, another session sets `seat = 7` by primary key without a wait. The reader gets 1213. MySQL 8.4 makes the writer wait.

**Cause.** `IndexScan.fetchRow` only certifies the rows of the range, and `RowLocking` locks those that pass the filter.

**Open.** No fix was tried.

**Test.** `MissingLockKnownIssuesTest.updateWaitsForARowThatALockingIndexScanHasRejected`.
