# Lock tests race with real time

**Found by** CI at a load average of 175. The failures were in the tests, and no answer was wrong.

**`IsolationAnomalyTest`.** `G2_DESPITE_RANGE_LOCKS` did not occur at `READ COMMITTED`. `Interleaving` took a statement without an answer after 30 ms to be waiting for a lock,
so the other transaction could commit before a slow read. A delay of 300 ms before that read reproduced it. `Interleaving` now continues only after the answer,
or once `data_lock_waits` lists the connection, and passes with that delay.

**`HotRowTest.buyersLeaveTheQueueOfACounterThatTurnsHot`** needed 3 commits instead of 2, for two reasons:

1. Waiters leave the queue at a tick: first on the node of the first buyer, and on the others at their next tick after they have applied its requests. That takes up to 20 ms
   plus a round through the log, and the test committed every 20 ms. The setup uses real threads, so the phase of the ticks varies. 3 of 100 phases failed, with offsets from 3.9 to 4.4 ms.
   The test now counts the two ticks. That alone still failed twice in about 1,900 new clusters.
2. The first decrements are planned on workers. `WorkerPool.hasRunningTask` misses a virtual thread that is `BLOCKED` on a monitor, as in `PlanCache.getPlan`, until the JVM has resumed it.
   In the trace of one failure, 17 buyers sent their requests 20 virtual ms late, and were in transit at the first tick. The test now waits until each buyer is answered or queued, and passed in 2,000 of 2,000 new clusters.

Without the exchange of a counter's first use between the nodes, the test needs 5 commits and fails.

**Not tried.** `hasRunningTask` could count `BLOCKED` threads, for all tests. The simulation would then hang if the monitor's owner awaits a future, which needs checking first.

## Tests that overtake a request which nobody awaits

**`CrossNodeLockTest.writeWithoutALockRequestLocksItsParentAndItsIndexEntries`** failed once in CI: the `DELETE` of a parent succeeded directly after the answer to its child's `INSERT`.
The test predates [weak locks](../../docs/locks.md#weak-locks), which exclude one round later. Real threads in the setup change the random delays that the two requests get.

| Repetitions in new clusters | Overtaken |
|---|---|
| The failed case | 5 of 2,514 |
| Both cases, with random nodes and tick phases | 12 of 1,652 |
| The same after one round of 4 ms | 0 of 4,958 |

The suspicion that the lock is sometimes not taken was wrong: every repetition made one weak request, and in all 17 failures it was the next lock entry after the other statement's.
The writer's `COMMIT` then waited. It got 1213 if the deletion committed, and succeeded otherwise. No row was left without its parent.

A delay of 2 ms before each weak request fails both cases. In the 42 interleaving test classes with transactions it found three more tests. All four now call
`SqlCluster.runLogRound`, and pass with that delay, also if it applies to partial releases too.

- `ParentLockTest.lockOfAParentWaitsForItsUncommittedChild` has the same race in its case with a generated key.
- `UndoneInsertTest.rollbackToASavepointReleasesTheLocksOfAnInsert` and `HotCounterTest.insertThatWasUndoneAfterASaleExcludesOnlyInserts` overtake the release of `ROLLBACK TO SAVEPOINT`.

**Open.** Unlike `ROLLBACK`, that statement does not await its release. Without any added delay, a `NOWAIT` read on another node got 3572 in 16 of 1,996 repetitions.
This is the known issue `savepoint_rollback_releases_late`, with an expected failure in `UndoneInsertTest`. No fix was tried.

An independent review found that the waits after `ROLLBACK TO SAVEPOINT` in `UndoneInsertTest` and `HotCounterTest` make room for a bug of the product, `savepoint_rollback_releases_late`, not for a race of the tests. Remove them with its fix.

## The start of a sale in `HotRowPauseTest`

On a busy machine the usual rate was 7 sales a second, the first second of a pause had 3, and all later ones about 110. The test warmed up for one virtual second, which passes while real threads plan statements and reserve the first generated ids.
In 548 starts on overloaded cores, 14 sold under 15 in that second. In most of those the `INSERT` took about 1 s of it, holding the row, and some had answered nothing yet. The failure itself did not recur in 75 runs.

The test now warms up until 300 sales have committed, and passed 66 runs beside those. Its baseline is then always the full rate, and its limit of failures counts only the later sales, so it is stricter.
