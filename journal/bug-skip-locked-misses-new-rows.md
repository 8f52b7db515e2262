# `SKIP LOCKED` misses rows that were committed after the snapshot (narrowed)

**Found by** an independent test of the core.

**Symptom.** After a transaction's first read or write, another session commits a job or frees a seat. At `SERIALIZABLE` and `REPEATABLE READ`, `FOR UPDATE SKIP LOCKED` does not return that row,
even if it is repeated. MySQL 8.4 does.

**Cause.** `ReplicatedTransaction.scan` records no range for `SKIP LOCKED`, so the check that [moves the snapshot of other locking reads](bug-current-reads-use-old-snapshot.md) covers only the returned rows.

**Fix.** Such a scan first moves the snapshot, if no earlier read has changed. That costs a restart of the statement.

**Remains.** Otherwise it keeps the snapshot, since moving it would need a replay that can end with 1213.

**Test.** `QueueWorkerLockTest.skipLockedSeesAJobAfterTheSnapshot`, and `MissingLockKnownIssuesTest.skipLockedSeesACommitAfterTheSnapshot`, expected to fail.
