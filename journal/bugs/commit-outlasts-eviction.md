# A commit took effect after its node's eviction

**Found by** an independent test of the core.

**Symptom.** The holder of a named lock sent the `COMMIT` of an old transaction with many range reads. Its node was paused and evicted, and the connection closed.
The next holder found no row and repeated the work. Seconds later the first commit took effect too.

**Cause.** A large or old transaction is validated on a worker, which can outlast the eviction and the return of its node. Leaving the primary component ended only the commits that had been broadcast.

**Fix.** A commit records the node's count of exits from the primary component. If that has changed before any broadcast, including a deferred or repeated one, it fails with 1047.

**Test.** `EvictedCommitTest`.

**Cost.** One comparison for each broadcast; not measured. Such a commit also fails if the node only lost its quorum and was not evicted.
