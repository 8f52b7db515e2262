# A deadlock of named locks ended only by timeout

**Found by** the design, which had admitted it.

**Symptom.** Two sessions that asked for each other's lock both waited. MySQL returns 3058 to one.

**Cause.** Waiters poll, so no node knew of a wait.

**Fix.** A waiter that holds a named lock records its wait as a row beside the locks. The same transaction follows the holders and their waits, and refuses a wait that closes a cycle.
The row is cleaned up like a lock's, and earlier releases ignore it.

**Remains.** Cycles through row or table locks, and through a waiter on a node of an earlier release, end by timeout.

**Test.** `CrossNodeLockTest.deadlockOfNamedLocksFailsOneWaiter` failed before. `NamedLockTest` has a cycle of three, and a wait that has ended.

**Cost.** Two commits for each such wait.
