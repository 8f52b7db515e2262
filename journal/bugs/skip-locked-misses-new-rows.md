# `SKIP LOCKED` misses rows that were committed after the snapshot

**Found by** an independent test of the core.

**Symptom.** After a transaction's first read or write, another session commits a job or frees a seat. At `SERIALIZABLE` and `REPEATABLE READ`, `FOR UPDATE SKIP LOCKED` does not return that row,
even if it is repeated. MySQL 8.4 does.

**Cause.** `ReplicatedTransaction.scan` records no range for `SKIP LOCKED`, so the check that [moves the snapshot of other locking reads](current-reads-use-old-snapshot.md) covers only the returned rows.

**Fix.** Such a scan first moves the snapshot, if no earlier read has changed. That costs a restart of the statement.

**Second fix.** Otherwise, a statement that finds no row checks its ranges for later commits. If there is one, the transaction is replayed, and gets the current answer or 1213.

**Remains.** A statement that finds a row keeps the snapshot, since a replay could fail a worker that has a job. MySQL's answer would need two snapshots in one transaction.

**Cost.** An empty result can become 1213 also if the commit has added no matching row.

**Test.** `QueueWorkerLockTest.skipLockedSeesAJobAfterTheSnapshot`, `skipLockedDoesNotReportAnEmptyQueueFromAnOutdatedSnapshot`, and `MissingLockKnownIssuesTest.skipLockedSeesACommitAfterTheSnapshot`, expected to fail.

**Closed** in 0.4.0. If the snapshot cannot move, the scan and its filter read the latest snapshot, and the rows that it locks are validated against the transaction's.
A new first row therefore gives a replay or 1213, never an older row. Checking the whole scanned range was rejected, since every neighboring sale would fail a buyer. Errors became fewer too:
a row that was sold since the snapshot is no longer chosen, and an empty result needs no check. `SkipLockedSnapshotTest`.
