# A repeated locking read at READ COMMITTED fails for a new row

**Found by** a developer, and confirmed by an independent test of the router.

**Symptom.** At `READ COMMITTED`, `FOR UPDATE` by a unique key finds no row. Another session inserts it, and the same read gets 1213, also with `SKIP LOCKED` or `NOWAIT`, and without a router or fault. MySQL 8.4 returns the row.

**Cause.** `IndexScan.readPoint` [certifies](locks-in-the-log.md) the absent key without locking it. The second read needs a newer snapshot, on which the first would have had another result.

**Not fixed.** No fix has been tried. `SKIP LOCKED` could omit the certification, as its scans do. For other locking reads that would allow write skew.

**Test.** `LockConflictKnownIssuesTest.readCommittedLocksARowThatWasAbsentAtAnEarlierRead`.
