# The insert of a child ignores a lock on its parent (narrowed)

**Found by** an independent test of the core.

**Symptom.** A transaction locked an event, counted no bookings and deleted it. At `READ COMMITTED` the cascade deleted a booking that was confirmed in between. On MySQL 8.4 the insert waits.

**Cause.** A foreign key check was only a certified reference.

**Fix.** From cluster version 4, a statement waits once for the exclusive locks on its new parents, and executes again.

**Remains.** It keeps no lock, so a lock that its node learns of after the check does not exclude it. A shared lock would [exclude the parent's increments](bug-write-omits-parent-and-index-locks.md).
Rejecting the child's commit would deadlock it with a `DELETE` of the parent, which waits for it. Neither was built. It needs a lock mode that only `FOR UPDATE` and `DELETE` wait for.

**Test.** `WriteSourceTest.insertWaitsForTheLockOfItsParent`. `LockKnownIssuesTest` shows the rest.

**Cost.** As in MySQL, the insert also waits for an open `UPDATE` of its parent, unless that is a guarded delta. Speed was not measured.
