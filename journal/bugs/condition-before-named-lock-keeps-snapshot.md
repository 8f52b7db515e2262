# A condition before GET_LOCK keeps the snapshot, and a seat is sold twice

**Found by** an independent test (`condition_before_named_lock_keeps_snapshot`). At `REPEATABLE READ`, a procedure ran `IF EXISTS (...)`, `GET_LOCK` and a count, which missed the previous holder's sale.
For a procedure this was a regression against 0.4.0, whose `SELECT` read like a write there. A client's `SET` or empty `INSERT ... SELECT` had it in 0.4.0 too.

**Cause.** The [first plain read](first-plain-read-uses-earlier-snapshot.md) moved the snapshot only after a locking read or a written row. Any other statement that is no plain read also takes a snapshot here, and none in InnoDB.

**Fix.** The first plain read always moves it. The one exception says so itself: the `READ LOCAL` of a dump.

**Test.** Four further first statements in `SnapshotStartTest` failed before. `snapshotOfADumpDoesNotMove` covers the exception.
