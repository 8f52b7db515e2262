# A moved batch held the locks of its later statements while it waited

**Found by** an independent test (`moved_batch_locks_out_of_order`).

**Symptom.** In a pause of 0.5 s, transactions that lock two rows in one order got 1213 if a routed one sent both statements together. The victim could be a direct client of a healthy node.

**Cause.** The [request of a batch](../batched-lock-requests.md) took every free lock, and its node released those behind a denial a round later. A session that moved in between took them along.

**Fix.** From cluster version 6 on, the lock table itself stops at the first denial. The transaction then holds a prefix of its locks at every position of the log, whatever happens to its node.

**Rejected.** Releasing, after a move, all locks that the replay has not requested. A replay may request other locks than its original, as for a counter that has cooled, and would give up one on which the client relies.

**Cost.** A new type of lock command. While a node of release 0.4.0 is in the view, the bug remains.

**Test.** `OrphanedLockTest.movedBatchHoldsNoLockBehindTheOneThatItAwaits`.
