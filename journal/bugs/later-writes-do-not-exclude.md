# The later writes of a transaction did not exclude across nodes

**Found by** an independent check of client histories. The design had admitted it.

**Symptom.** Two transactions on different nodes each updated their cart and then claimed one seat. Both were told that they had it. `NOWAIT` and `SKIP LOCKED` returned a row
that an open transaction had written.

**Cause.** Only a transaction's first write locked through the log.

**Fix.** Every `UPDATE`, `DELETE` and insert of up to 1,000 chosen unique keys in an open transaction does. Rows that it has locked already, and generated keys, need no request.

[Later increments](later-increment-does-not-exclude.md) followed.

**Remains.** A larger insert locks only on its node, as `LockKnownIssuesTest` shows. Its keys can exceed the lock table, and a range in their place
[makes unrelated imports deadlock](batched-inserts-lock-whole-table.md). A higher limit would only move the bug, and was not built.

**Test.** `RowLockTest.laterWriteExcludesOnAnotherNode`. `ConcurrentWriteTest` counts the requests.

**Cost.** One round through the log for each such statement. Speed was not measured.
