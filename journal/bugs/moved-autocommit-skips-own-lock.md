# A moved autocommit statement skips the rows that its first attempt has locked

**Found by** an independent test of the core.

**Symptom.** A routed client is the only user of its row, and its node pauses for 0.5 s. In autocommit mode, `FOR UPDATE SKIP LOCKED` returns nothing, `NOWAIT` gets 3572,
and `UPDATE job JOIN (SELECT ... FOR UPDATE SKIP LOCKED)` claims no job. Twelve pauses gave twelve clients 376 such answers.

**Cause.** The first attempt got its lock on the paused node as `OwnerIdentity.SINGLE_STATEMENT`, which the next node does not adopt. `HolderMonitor` revokes such a lock only for a queued waiter,
and `SKIP LOCKED` and `NOWAIT` never queue. The lock therefore stays until the node returns or is evicted.

**Fix.** After a move, an autocommit locking read waits for the single statements of the other members, and its node revokes those of a failed member. From cluster version 4 that revocation needs no queued waiter.
The wait alone passed the finder's script, because its pauses are shorter, but not the test.

**Test.** `OrphanedLockTest.movedAutocommitStatementGetsTheRowOfItsFirstAttempt`.

**Cost.** Such a statement waits for the revocation, or for 0.9 s beside a long autocommit statement of a healthy node. A rule of the lock table changes.

## The late request of the first attempt

**Found by** an independent test of that fix.

**Symptom.** The same answers, just after the paused node resumes. Eighteen pauses gave 18 clients 9 of them in 28,503 statements.

**Cause.** The node had not broadcast the first attempt's request before its pause. Only transactions that can move named their stream in lock requests, so the fence admitted it, and the client's next statement met that lock.

**Fix.** From cluster version 4, autocommit statements name their stream too. The wait above includes the statements of the session's own node, since a move can choose another channel to the same node.

**Test.** `OrphanedLockTest.lateLockRequestOfAMovedAutocommitStatementTakesNoLock`.

**Cost.** About 10 bytes in each lock request of a routed autocommit statement.
