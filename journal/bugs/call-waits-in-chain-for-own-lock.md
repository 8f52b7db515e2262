# A call waited in a chain for a row that it held

**Found by** one failure of `ChainedCallTest` on a loaded machine. Its case with an increment of the locked row then hung in 10 of 160 repetitions, and the row stayed locked.

**Cause.** When a sale opens, `CounterQueue` cancels the wait of an increment and restarts its statement at once. The grant can be ordered before the cancellation.
The new execution held no lock yet, so it joined a chain, which then queued behind that grant. The lock table does not see a member's wait, so it found no cycle, and only `innodb_lock_wait_timeout` could end it.

**Fix.** A statement with a lock command in flight joins no chain, and takes its locks by itself. None of 160 repetitions hung.

**Test.** `callThatHasLeftTheQueueDoesNotWaitInAChainForItsOwnLock` failed before. It repeats the opening 100 times, because worker threads vary the order. 199 openings of a simpler call in one cluster never met the race.
