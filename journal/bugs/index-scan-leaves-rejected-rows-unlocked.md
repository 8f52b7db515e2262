# A locking scan of a secondary index left its rejected rows unlocked

`index_scan_leaves_rejected_rows_unlocked`, **found by** an independent test of the core.

**Symptom.** After `SELECT COUNT(*) ... WHERE event_id = 2 AND seat = 7 FOR UPDATE`, another session set `seat = 7` by primary key without a wait. The reader got 1213. MySQL 8.4 makes the writer wait.
The same held for the rows that a sort with `LIMIT` or a join dropped, and the scan did not wait for their writers either. A `NOWAIT` scan of the primary key passed the rejected rows in another transaction's range.

**Cause.** `IndexScan.fetchRow` only certified the rows of the range, and `RowLocking` locked those that passed the filter.

**Fix.** From cluster version 6, above `READ COMMITTED` and without `SKIP LOCKED`, the scan records each row in `ScannedRows`. They join the statement's request in key order, and continue in further requests beyond 10,000.
They have the flag `OPTIONAL`, so that the table omits them if they would fill over half of it.

The first version deadlocked: 39 of 245 transactions got 1213 when 18 clients scanned ranges of 12,000 rows. An execution after the grant asked for the rows that the table had omitted, while the next scan held them and waited for the range.
A statement that keeps its range therefore takes only the rejected rows that are free.

**Rejected** without being built:

- Ordinary locks. Above 10,000 rows they become a range of the primary key, which blocks unrelated rows.
- A request after that for the index range. Two scans that each match a row that the other rejects would deadlock, since rows precede the range.
- A check for room on the origin alone. The buyers of an opening send their requests at once, which would fill the table and then lock whole indexes.

**Remains.** Beyond half of the table, rejected rows are only certified, as [large inserts](large-insert-does-not-exclude.md) are.

**Tests.** `RejectedRowLockTest`, `MissingLockKnownIssuesTest.updateWaitsForARowThatALockingIndexScanHasRejected`, `LockTableTest.simultaneousRequestsLoseOnlyTheirOptionalLocks`.

**Cost.** A lock on every node for each rejected row, and a round for each further 10,000. A scan whose rows all match sends what it did before. A row that InnoDB rejects by a pushed-down index condition is locked here, but not there.
