# The insert of a child ignores a lock on its parent

**Found by** an independent test of the core.

**Symptom.** A transaction locked an event, counted no bookings and deleted it. At `READ COMMITTED` the cascade deleted a booking that was confirmed in between. On MySQL 8.4 the insert waits.

**Cause.** A foreign key check was only a certified reference.

**Fix.** From cluster version 4, a statement waits once for the exclusive locks on its new parents, and executes again.

**Second fix.** That kept no lock, so a later `FOR UPDATE` passed an uncommitted child. The lock table now has two more [modes](../../docs/locks.md#explicit-and-implicit-locks): the child's reference lock
conflicts only with the parent lock of `FOR UPDATE` and `DELETE`. A waiter holds no part of a parent lock, so the child's writer can still update the parent.
Certification rejects a child whose parent has such a lock, which covers autocommit statements.

**Third fix.** A transaction that had updated the parent first still deleted a child that its count had missed. `CascadeGuard` made that cascade a conflict. An independent test showed that
the child was still deleted after an `UPDATE` that changes nothing, after a change of the parent's key, by `REPLACE`, and by a `DELETE` of the children. The guard also gave
a needless 1213 to a transaction that cannot be replayed and had not read the children.

**Fourth fix.** Every write of a parent takes the parent lock, as in InnoDB. If it has waited for a child, the snapshot moves past that child where the earlier reads allow it.
The exception is a transaction that has itself written a child of that row, since two such sales [would deadlock](write-omits-parent-and-index-locks.md).
For it `CascadeGuard` now checks every deletion of a key, whatever the statement. It reports a conflict only if both that key and a child of the parent were committed after an
uncertified read, or if the certification window no longer tells. A guarded delta needs no guard, since the later reads of its transaction are certified.

**Remains.** In that exception a count can miss an uncommitted child. If the child's writer also updates the parent, it commits later and sees both.
An independent test showed that the exception also follows an `INSERT IGNORE` of the existing parent.

**Test.** `WriteSourceTest.insertWaitsForTheLockOfItsParent`, `UpdatedParentDeletionTest` and `ParentLockTest`, whose expected failure shows the rest.

**Cost.** As in MySQL, the insert waits for an open `UPDATE` of its parent, unless that is a guarded delta, and two transactions that insert a child and then lock its parent deadlock.
A request has one more lock for each parent, but there is no further round.
As in MySQL, an `UPDATE` of a parent waits for uncommitted children, and can deadlock with their writers over other rows. After an update lock it needs a further round.

**Closed** in 0.4.0. The writer of a child and its parent takes the parent lock at its next uncertified read of a child table (`DeferredParentLocks`), so the count waits and a plain sale pays nothing.
Alone, that would deadlock two sales that count, as in MySQL. The lock therefore [passes](../counter-reservations.md) the reference of a writer that waits for the same row, which commits later and counts both.
The same rule made the exception after `INSERT IGNORE` unnecessary.
