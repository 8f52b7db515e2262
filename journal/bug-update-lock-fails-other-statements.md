# The update lock of a plain read causes deadlocks and hides its row (narrowed)

**Found by** an independent test of the core.

**Symptom.** Other transactions often read row 2 and then update it. At `READ COMMITTED`, one transaction reads row 2 without a lock and updates row 1, and another updates rows 1 and 2.
Either gets 1213 for a lock cycle, although the first asks for only one lock. `SKIP LOCKED` also skips row 2 after another session's plain read.

**Cause.** `UpdateLocks` makes the plain read take an ordinary exclusive lock, at every isolation level. The lock table does not know that it is a hint, and it does not expire while its holder waits.

**Fix.** A read that is not recorded cannot conflict, so it takes no update lock. Scans already followed that rule.

**Remains.** `REPEATABLE READ`, and `READ COMMITTED` after a guarded delta, where the lock prevents conflicts. No fix was tried there. An update lock could be released instead of closing a cycle, and be ignored by `SKIP LOCKED` and `NOWAIT`.

**Test.** `ContentionKnownIssuesTest.plainReadAtReadCommittedHidesNoRow` failed before. The same case at `REPEATABLE READ` is expected to fail.

**Cost.** As in MySQL, optimistic locking of a hot row at `READ COMMITTED` no longer queues, so more of its updates match no row.
