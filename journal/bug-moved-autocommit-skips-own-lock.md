# A moved autocommit statement skips the rows that its first attempt has locked (open)

**Found by** an independent test of the core.

**Symptom.** A routed client is the only user of its row, and its node pauses for 0.5 s. In autocommit mode, `FOR UPDATE SKIP LOCKED` returns nothing, `NOWAIT` gets 3572,
and `UPDATE job JOIN (SELECT ... FOR UPDATE SKIP LOCKED)` claims no job. Twelve pauses gave twelve clients 376 such answers.

**Cause.** The first attempt got its lock on the paused node as `OwnerIdentity.SINGLE_STATEMENT`, which the next node does not adopt. `HolderMonitor` revokes such a lock only for a queued waiter,
and `SKIP LOCKED` and `NOWAIT` never queue. The lock therefore stays until the node returns or is evicted.

**Open.** No fix was tried. The fence of the stream could release the locks of its single statements.

**Test.** `RoutedLockKnownIssuesTest.movedAutocommitStatementGetsTheRowOfItsFirstAttempt`, expected to fail.
