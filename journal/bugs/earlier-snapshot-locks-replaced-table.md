# A snapshot from before a table copy locks the replaced table

**Found by** an independent test of [the fix for table copies](table-copy-releases-row-locks.md). The bug is older.

**Symptom.** A transaction reads any table, and `ALTER TABLE` then copies `t`. Its `FOR UPDATE` on `t`, also with `NOWAIT` or `SKIP LOCKED`, returns a row that another transaction has locked or changed since, with the outdated value.
Without writes it commits; otherwise it can get 1213. At `READ COMMITTED` this needs a later statement that is running or waiting during the copy. MySQL 8.4 waits, or gives 1412.

**Cause.** The statement is planned on its snapshot's catalog, so it locks and validates the former keyspace. `TransactionData.requireUnchanged` leaves the table's descriptor to the commit.

**Fix.** A statement that locks in a transaction validates its descriptors before and after its request, and restarts on a newer snapshot if one has changed.

**Test.** `TableCopyLockTest.lockExcludesTransactionWithSnapshotBeforeCopy` and `lockExcludesReaderWithSnapshotBeforeCopy`.

**Cost.** The replay after a schema change comes at the next locking statement on that table instead of at the commit, and so also for a transaction that never writes.
