# `NOWAIT` of a locked row waits while `LOCK TABLES` waits

**Found by** an independent test of [the wait for table locks](waiting-table-lock-hides-free-rows.md), which caused it.

**Symptom.** `LOCK TABLES ... READ` waits for the holder of a row. `NOWAIT` of that row waits too, where MySQL 8.4 gives 3572 at once. If the holder is waiting for the reader's transaction,
`NOWAIT` and `SKIP LOCKED` get 1213.

**Cause.** `NOWAIT` waited for the table lock even if a row lock decided the answer. The reader's request closed the cycle, so it was the victim.

**Fix.** `NOWAIT` fails at once if another transaction has locked one of its rows. A preemptible update lock does not count, nor does a locked absent key in a range.
A waiting `LOCK TABLES ... READ` [is no longer part of a deadlock](waiting-flush-fails-lock-holder.md).

**Cost.** One more search of the lock table for a denied `NOWAIT`.

**Test.** `nowaitRefusesALockedRowWithoutWaitingForATableLock`, `nowaitRefusesALockedRowWhileLockTablesWaits` and `skipLockedClosesNoLockCycleWhileLockTablesWaits` of `MissingLockKnownIssuesTest`,
and `ContentionKnownIssuesTest.nowaitIgnoresAnUpdateLockWhileLockTablesWaits`.
