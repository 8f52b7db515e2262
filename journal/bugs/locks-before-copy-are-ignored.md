# Some statements ignore row locks from before a table copy

**Found by** an independent test of [the fix for table copies](table-copy-releases-row-locks.md). The bug is older.

**Symptom.** After a copy, `LOCK TABLES` and `DROP TABLE` do not wait for an earlier writer, which gets 1213. A row can also be locked twice after 17 copies, or if a node of release 0.2.0 makes the copy or takes the second lock.
MySQL 8.4 lets the first transaction finish.

**Cause.** `TableLocks.commitLocksAfterRowLocks` locks only the current keyspace. An index records 16 former keyspaces, and release 0.2.0 neither writes nor reads them.

**Fix.** `LOCK TABLES` and `DROP TABLE` lock the former keyspaces too.

**Remains.** Nodes of release 0.2.0, and the 17th copy, whose wait for row locks was [undone](primary-key-change-locks-free-rows.md).

**Test.** `lockTablesWaitsForRowLockAfterCopy` and `dropWaitsForRowLockAfterCopy` of `TableCopyLockTest`. `lockExcludesAfterSeventeenCopies` is expected to fail.

**Cost.** These statements also wait for the earlier holders. Speed was not measured separately; see [the cost of all fixes](../cost-of-fixes.md).

## Closed

The publication [waits for row locks](../publication-waits-for-row-locks.md), and former keyspaces are gone. No lock outlasts even one copy, and a node of release 0.2.0 can no longer be a member.

**Test.** `TableCopyLockTest.lockExcludesDuringCopy`, and `FormerKeyspaceLockTest` for the locks of release 0.3.0.
