# FOR UPDATE was granted under another session's LOCK TABLES

**Found by** an independent test of transactions against MySQL 8.4.

**Symptom.** A transaction that had locked a row of an unrelated table got `FOR UPDATE` on a locked table. The table lock's holder then got 1205 on its own table.

**Cause.** Any transaction with a write or a lock skipped the wait for a table lock that was newer than its snapshot, lest the holder need one of its rows.

**Fix.** Such a transaction first moves its snapshot past the lock. That fails with 1213 if it has written a locked table, and otherwise it waits like any other.
A plain read at `REPEATABLE READ` still reads its snapshot without that wait.

**Test.** `TableLockTest.holderOfARowLockInAnotherTableWaitsToo`.

**Cost.** A writer from before the lock gets its 1213 at its next statement on a locked table instead of at its commit.
