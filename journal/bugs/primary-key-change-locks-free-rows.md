# A change of the primary key made free rows appear locked

**Found by** the author of a fix for [locks on converted keys](new-key-ignores-row-locks.md), and confirmed by an independent test. No release has it.

**Symptom.** Two clients held one row each for 1.5 s at a time. `MODIFY id BIGINT UNSIGNED` on 100 rows ended only when they stopped, after 8 s instead of 0.2 s.
Meanwhile 77 of 183 `SKIP LOCKED` reads of free rows returned nothing, and 61 of 178 `NOWAIT` reads got 3572.

**Cause.** The publication queued for an exclusive lock on the old primary keyspace, again and again.

**Fix.** That wait is undone. It gave wrong answers without an error for as long as any row was locked. The bug that it fixed affects only the transactions that are open at the publication, and ends with 1213.

**Test.** `TableCopyLockTest.changeOfPrimaryKeyLocksNoFreeRow`.

**Cost.** None is known. Speed was not measured separately; see [the cost of all fixes](../cost-of-fixes.md).
