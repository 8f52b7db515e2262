# An autocommit statement takes no parent lock

**Found by** an independent test of [parent locks](child-insert-ignores-parent-lock.md), which fixed this only within transactions.

**Symptom.** A transaction has inserted a child. An autocommit `FOR UPDATE NOWAIT` or `SKIP LOCKED` returns its parent. While an autocommit `DELETE` of the parent waits, the transaction's
update of the parent gets 1213. MySQL 8.4 gives 3572, no row and no deadlock.

**Cause.** `TransactionLocks.chooseReadLock` left out single statements. The `DELETE` therefore held the parent while it waited for the child, if the parent's table is the older one.

**Fix.** They choose the same lock as a statement of a transaction. It stays implicit unless the node knows of a reference lock on the row.

**Cost.** As in MySQL, an autocommit `UPDATE` of a parent waits for uncommitted children, unless it is a guarded delta.

**Test.** `autocommitLockingReadSeesAnUncommittedChild` and `writerOfAChildUpdatesTheParentForWhichAnAutocommitDeleteWaits` of `ParentLockTest` failed before.
