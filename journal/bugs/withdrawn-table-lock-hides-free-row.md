# A table lock that is withdrawn during a read can hide a free row

**Found by** an independent test of [the deferral of table locks](waiting-flush-fails-lock-holder.md). It is what remains of [the hidden free rows](waiting-flush-hides-free-rows.md).

**Symptom.** Twelve clients on three nodes lock their own rows beside repeated `FLUSH TABLES WITH READ LOCK`. `NOWAIT` got 3572 in 6 of 873 transactions,
and `SKIP LOCKED` omitted the row in 1 of 1,832. Before either fix, a shorter run had 27 of 174 and 46 of 111.

**Cause.** The lock table denies the read's request because of the statement's table lock, and its answer does not say why. `TransactionLocks.awaitTableLock` looks for that lock
when the read resumes. If the statement has deferred it or ended its attempt by then, the denial counts as that of a row lock.

**Fix.** Open; none was tried. The answer could name a table lock as its cause, so that the read asks again.

**Test.** `FlushKnownIssuesTest.nowaitLocksAFreeRowAfterTheFlushDefersItsTable` is an expected failure.

## Closed

The lock table ends the request at a free row under a table lock, and names the marker to wait for. The node's own look at the table ignores table locks, because it had the same race.
A request that is queued behind a table lock no longer makes its row unavailable either, and a waiting `DROP TABLE`, which had no marker, has one.

**Test.** `WaitingFlushTest.nowaitLocksAFreeRowAfterTheFlushDefersItsTable`, `DefinitionLockTest.waitingDropHidesNoFreeRow`.
