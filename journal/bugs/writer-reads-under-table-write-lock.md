# An open writer read a table under a WRITE lock

**Found by** an independent test of transactions.

**Symptom.** At `REPEATABLE READ`, a transaction that had written or locked a row did not wait for a later `LOCK TABLES ... WRITE`.

**Cause.** It was exempt, because the holder of the table lock might need its row locks.

**Fix.** It waits, unless the lock has fenced its own writes. Then it gets 1213, which frees its rows.

**Test.** `CrossNodeLockTest.plainReadOfAnOpenWriterWaitsForATableWriteLock` failed before. `TableLockTest.writerOfALockedTableFailsInsteadOfWaitingWithItsRowLocks`.

**Cost.** None while no table is locked.
