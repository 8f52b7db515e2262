# A waiting table lock hides all free rows from `SKIP LOCKED`

**Found by** an independent test of the core.

**Symptom.** While `LOCK TABLES` waits for one locked row, `SKIP LOCKED` returns no row. In MySQL the read waits for the table, unless its transaction has locked a row there.
A later test of the core found the same, and 3572 for `NOWAIT`, in the other tables of a waiting `FLUSH TABLES WITH READ LOCK`.

**Cause.** The table lock queues for the whole index, like [a scan](waiting-scan-hides-free-rows.md).

**Fix.** The read passes the waiting table lock if that waits for its transaction anyway. Any other read must not, since the workers of a queue would starve `LOCK TABLES`.
It waits instead, for a marker key that `LOCK TABLES` locks first, and executes again. So does `NOWAIT`. Both rules need cluster version 4.

**Cost.** As in MySQL, such a read waits for as long as `LOCK TABLES` does, and can be part of a deadlock with it.

**Test.** `skipLockedReturnsAFreeRowWhileLockTablesWaits`, `waitingFlushHidesNoRowOfAnotherTable` and `firstSkipLockedReadWaitsForAWaitingTableLock` of `MissingLockKnownIssuesTest`.
