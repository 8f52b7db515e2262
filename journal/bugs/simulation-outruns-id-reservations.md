# The simulated clock runs while an id reservation waits for a core

**Found by** CI. `HotRowMoveTest.buyersWhoLoadTheEventFirstExcludeEachOtherAndKeepSelling` had 4 sales in a pause and 12 before it. An idle machine has about 40 in both.

**Cause.** A simulation holds its clock while a worker thread is runnable. `AUTO_INCREMENT` reservations ran on threads that the worker pool did not know, so each real millisecond that one waited for a core cost tens of
simulated ones. On a busy machine the sales before the pauses varied from 18 to 32 at `REPEATABLE READ`. With 60 ms of computation added to each reservation, 23 of 24 runs failed. No real node is affected.

**Fix.** The pool starts those threads (`WorkerPool.executeInBackground`), and counts them as running. A stop still does not wait for them. With the same 60 ms, all 24 runs passed, with 38 to 44 sales before the pauses.
The test is unchanged. Schema changes and the release of named locks still use threads that a simulation does not wait for.

**Test.** `WorkerPoolTest.backgroundTaskCountsAsRunningButDoesNotDelayAStop` and `HotRowMoveTest`.
