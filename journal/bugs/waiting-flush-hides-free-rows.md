# A waiting `FLUSH TABLES WITH READ LOCK` hides the free rows of other tables

**Found by** an independent test of the core, whose clients locked rows that nobody else used.

**Symptom.** While that statement waits for a row lock in one table, `SKIP LOCKED` returns no row of another table, and `NOWAIT` gets 3572. MySQL returns the rows.
Release 0.2.0 has the bug too.

**Cause.** To wait for row locks, it requests a shared lock on the primary index of every table. It holds the earlier ones while it awaits a later one, and
reads that cannot wait take them for row locks.

**Fix.** As for [a waiting table lock](waiting-table-lock-hides-free-rows.md), the read now waits.

**Test.** `WaitingFlushTest.skipLockedReturnsTheFreeRowsOfAnotherTable`.

**Cost.** As in MySQL, such a read can wait for as long as that statement does.
