# Parent locks starved the autocommit insert of children

**Found by** an independent test of [parent locks](child-insert-ignores-parent-lock.md), which caused it.

**Symptom.** Six clients kept locking one of three parents for a few milliseconds. An autocommit insert of a child of each parent took up to 19 s of a 20 s run. MySQL 8.4 needed at most 0.3 s.

**Cause.** The statement waited for the locks but kept none, so a later parent lock rejected its commit. Each retry did the same.

**Fix.** The request with which it waits also takes the reference locks of its parents.

**Test.** `ParentLockTest.autocommitInsertIsNotStarvedByAlternatingParentLocks` failed before.

**Cost.** As in MySQL, such a statement can deadlock with a transaction that locks several of its parents in another order.
