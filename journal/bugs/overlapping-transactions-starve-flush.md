# Overlapping transactions can starve `FLUSH TABLES WITH READ LOCK`

**Found by** an independent test of [the deferral of table locks](waiting-flush-fails-lock-holder.md). The code before that change starves it too.

**Symptom.** Twelve clients on three nodes lock their own rows. The statement gets 1205 after a `lock_wait_timeout` of 8 s, twice in a row, under either of two loads:

- Each transaction holds its row locks for about 1.6 s. MySQL 8.4, which does not wait for row locks, grants it at once.
- Each takes all its locks with `SKIP LOCKED`, on three tables in a random order.

**Cause.** `TableLocks` waits for row locks in attempts of 1 s, and later transactions take their locks between two attempts.
A first `SKIP LOCKED` or `NOWAIT` also ignores the marker of a deferred table, for which only a waiting request waits.

**Fix.** Open; none was tried. The attempt would have to keep its position in the queues across the checks for `KILL`, and those reads would have to wait for the marker.

**Test.** `newTransactionWaitsForAFlushThatWaitsLong` and `newSkipLockedTransactionWaitsForTheFlush` of `FlushKnownIssuesTest` are expected failures.

## Closed

`RowLockGuard` keeps one request queued for the whole of `lock_wait_timeout`, and checks for `KILL` meanwhile. A first `SKIP LOCKED` or `NOWAIT` waits for the marker of a deferred table.
`LOCK TABLES` shares both. The cost is MySQL's: later writers wait for as long as the statement does.

**Test.** The same two tests, now in `WaitingFlushTest`.
