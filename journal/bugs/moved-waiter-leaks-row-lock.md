# A moved request waited for the lock of its own first attempt

**Found by** an independent test (`moved_waiter_leaks_row_lock`).

**Symptom.** After a pause of 0.5 s, `ROLLBACK; BEGIN; SELECT ... FOR UPDATE` waited 10 s more, and so did every other user of the row.

**Cause.** The next node [releases or adopts the locks of the first attempt](moved-request-leaks-row-lock.md), but looked only for holders with a granted lock. A fence does not end a wait.
If the row became free before the wait was revoked, the first attempt got it, and its node kept it for a takeover.

**Fix.** An earlier attempt also counts if it is only queued. That holds wherever one is released: before a request that may begin transactions, after the first request, and for a closed or aborted session. The takeover cancels the wait, as it always did, so the log's rules are unchanged.

**Rejected.** Cancelling a stream's waits at its fence. The table would have to store the stream of each holder, which changes its format.

**Failed.** Letting the repeated statement adopt such a wait too. A transaction that has sent a command takes no update lock, so the moved buyers of a hot row conflicted: 5 of the 8 cases of `HotRowMoveTest` and `HotRowPauseTest` failed.

**Cost.** Two more rounds for a moved request that begins a transaction, if its first attempt was queued.

**Tests.** `OrphanedLockTest.repeatedRequestDoesNotQueueBehindItsFirstAttempt` and `repeatedRequestWithoutALockEndsTheWaitOfItsFirstAttempt`.
