# An autocommit statement takes no parent lock (open)

**Found by** an independent test of [parent locks](bug-child-insert-ignores-parent-lock.md), which fixed this only within transactions.

**Symptom.** A transaction has inserted a child. An autocommit `FOR UPDATE NOWAIT` or `SKIP LOCKED` returns its parent. While an autocommit `DELETE` of the parent waits, the transaction's
update of the parent gets 1213. MySQL 8.4 gives 3572, no row and no deadlock.

**Cause.** `TransactionLocks.chooseReadLock` leaves out single statements. The `DELETE` therefore holds the parent while it waits for the child, if the parent's table is the older one.

**Open.** No fix was tried.

**Test.** Two expected failures in `ParentLockTest`.
