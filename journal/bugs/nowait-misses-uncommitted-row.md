# NOWAIT did not see an uncommitted row in its range

**Found by** a comparison of [the locks on index entries](write-omits-parent-and-index-locks.md) with MySQL 8.4.

**Symptom.** `FOR UPDATE NOWAIT` over a range with another transaction's insert returned no row, and did not lock the range. MySQL returns 3572.

**Cause.** Every denied range was left to certification, so that two locks on one gap give no error.

**Fix.** A denied range with a locked key is error 3572.

**Test.** `CurrentReadTest.nowaitFailsForAnUncommittedRowInItsRange`.

**Cost.** A lock on an absent key in the range gives that error too, unlike in InnoDB and 0.2.0, because the lock table cannot tell it from an insert.
That was [fixed later](nowait-fails-for-absent-key.md).

At `READ COMMITTED` the row is still missed, also without `NOWAIT` and on the writer's node, where MySQL 8.4 gives 3572 or waits. That was [fixed later](read-committed-lock-misses-open-insert.md) too.
