# A waiting scan hid all free rows from `SKIP LOCKED`

**Found by** an independent test of the core.

**Symptom.** A buyer held one seat, and an `UPDATE` of all seats waited for it. `SKIP LOCKED` returned none of the 99 free seats, and `NOWAIT` got 3572. MySQL 8.4 returns them.

**Cause.** The scan queues for its whole range, and an awaited lock counted as a conflict.

**Fix.** From cluster version 4, those reads pass an awaited range beyond the first lock that blocks it. InnoDB's scan would hold the rows before that lock, so they stay unavailable, and the scan advances.

[A waiting table lock](waiting-table-lock-hides-free-rows.md) has a fix of its own.

**Test.** `QueueWorkerLockTest.rowsBeyondTheBlockerOfAWaitingScanAreAvailable`.

**Cost.** As in MySQL, the scan also waits for the transactions that have passed it. A descending scan is treated like an ascending one.
