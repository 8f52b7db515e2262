# ALTER TABLE with a LOCK clause deadlocked with DROP TABLE

**Found by** an independent test of the fixes of sessions. No release had the bug.

**Symptom.** `DROP TABLE` arrived while `ALTER TABLE ... LOCK=SHARED` or `EXCLUSIVE` waited for a row lock of that table. After the holder's commit, all DDL of the cluster waited for 50 s.

**Cause.** Since it [waits for row locks](locked-alter-fails-row-lock-holder.md), the change locks the table's rows and then the catalog. `DROP TABLE` locks them in the opposite order.
The change uses two transactions, so deadlock detection does not see the cycle.

**Fix.** Like `LOCK TABLES`, the change releases the rows after 1 s and tries again.

**Test.** `TableLockDeadlockTest.alterTableWithALockYieldsToADropThatHasLockedTheCatalog`, which failed before.

**Cost.** None. Such a `DROP TABLE` can still wait for that second.
