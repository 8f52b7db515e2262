# The insert of a child ignores a lock on its parent (narrowed)

**Found by** an independent test of the core.

**Symptom.** A transaction locked an event, counted no bookings and deleted it. At `READ COMMITTED` the cascade deleted a booking that was confirmed in between. On MySQL 8.4 the insert waits.

**Cause.** A foreign key check was only a certified reference.

**Fix.** From cluster version 4, a statement waits once for the exclusive locks on its new parents, and executes again.

**Second fix.** That kept no lock, so a later `FOR UPDATE` passed an uncommitted child. The lock table now has two more [modes](../docs/locks.md#explicit-and-implicit-locks): the child's reference lock
conflicts only with the parent lock of `FOR UPDATE` and `DELETE`. A waiter holds no part of a parent lock, so the child's writer can still update the parent.
Certification rejects a child whose parent has such a lock, which covers autocommit statements.

**Third fix.** A transaction that had updated the parent first still deleted a child that its count had missed. `CascadeGuard` makes that cascade a conflict, so the replay gives 1213 if
a response differs. If the update is older than the certification window, any cascade is a conflict once the transaction has written a row with an uncommitted child.
That does not cover an autocommit child whose node had not yet applied the update's lock.

**Remains.** The count of a transaction that has updated the parent first. An `UPDATE` that waited for children would [deadlock two sales](bug-write-omits-parent-and-index-locks.md) that each insert a booking and then
decrement its event. A wait at the later `FOR UPDATE` would deadlock with one such sale, which InnoDB does not.

The loss also remains at `READ COMMITTED`, as an independent test of the third fix showed. `CascadeGuard` checks only the statement that deletes a parent key which an earlier statement wrote.
The uncounted child is still deleted after an `UPDATE` that changes nothing, after a change of the parent's primary key, by `REPLACE` of the parent, and by a `DELETE` that names the child's table.
On MySQL 8.4 the `UPDATE` waits and the count includes the child. At `REPEATABLE READ` these cases get 1213.

**Test.** `WriteSourceTest.insertWaitsForTheLockOfItsParent`, `UpdatedParentDeletionTest` and `ParentLockTest`, whose expected failure shows the rest.

**Cost.** As in MySQL, the insert waits for an open `UPDATE` of its parent, unless that is a guarded delta, and two transactions that insert a child and then lock its parent deadlock.
A request has one more lock for each parent, but there is no further round. Each write in a transaction searches the lock table once more.
A transaction that cannot be replayed, as after `GET_LOCK`, gets 1213 for such a cascade even if it has not read the children. On MySQL it succeeds.
