# Three kinds of write deadlock unlike in InnoDB

**Found by** an independent test of the lock fixes, which compared them with MySQL 8.4. Release 0.2.0 can give 1213 in each case too.

| Symptom | Cause |
|---|---|
| Concurrent upserts of one new secondary unique key get 1213. | One that saw no row locks the unique key and then the row. One that saw the row locks them in the other order. |
| Two transactions that begin with `INSERT IGNORE` of existing rows in opposite orders get 1213. | A duplicate is locked exclusively if it is [the first lock](later-statements-get-needless-1213.md). |
| A transaction inserts a child, and gets 1213 for an update of the parent if a `DELETE` of the parent waits. | The insert has [no lock on the parent](write-omits-parent-and-index-locks.md), so the `DELETE` holds that while it waits for the child. |

**Open.** The upserts are [fixed](later-queue-read-deadlocks.md). [So is](child-insert-ignores-parent-lock.md) the third case. The entry of the second says which more common transactions InnoDB's locks would deadlock.

**Test.** `UpsertLockTest`, `ParentLockTest`, and an expected failure in `LockConflictKnownIssuesTest`.
