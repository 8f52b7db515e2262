# The update lock of a plain read causes deadlocks and hides its row

**Found by** an independent test of the core.

**Symptom.** Other transactions often read row 2 and then update it. At `READ COMMITTED`, one transaction reads row 2 without a lock and updates row 1, and another updates rows 1 and 2.
Either gets 1213 for a lock cycle, although the first asks for only one lock. `SKIP LOCKED` also skips row 2 after another session's plain read.

**Cause.** `UpdateLocks` made the plain read take an ordinary exclusive lock, at every isolation level. The lock table did not know that it was a hint, and it did not expire while its holder waited.

**Fix.** A read that is not recorded cannot conflict, so it takes no update lock. Scans already followed that rule.

**Second fix.** At `REPEATABLE READ`, and at `READ COMMITTED` after a guarded delta, the lock prevents conflicts, so it stays. From cluster version 4 the lock table knows it as preemptible.
It is released when its holder has to wait, so it is in no cycle, and when `SKIP LOCKED` or `NOWAIT` needs its row. At `SERIALIZABLE` a plain read locks in InnoDB too.

**Test.** `ContentionKnownIssuesTest.plainReadAtReadCommittedHidesNoRow`, and `skipLockedTakesTheRowOfAPlainReadBelowSerializable` and `updateLockClosesNoCycleAtRepeatableRead` of `UpdateLockTest`, failed before.

**Cost.** As in MySQL, optimistic locking of a hot row at `READ COMMITTED` no longer queues, so more of its updates match no row.
The write after a preemptible lock costs a further round, and its transaction gets 1213 if another has changed the row after a preemption.
