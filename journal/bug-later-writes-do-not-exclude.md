# The later writes of a transaction did not exclude across nodes

**Found by** an independent check of client histories. The design had admitted it.

**Symptom.** Two transactions on different nodes each updated their cart and then claimed one seat. Both were told that they had it. `NOWAIT` and `SKIP LOCKED` returned a row
that an open transaction had written.

**Cause.** Only a transaction's first write locked through the log.

**Fix.** Every `UPDATE`, `DELETE` and insert of up to 1,000 chosen unique keys in an open transaction does. Rows that it has locked already, and generated keys, need no request.

**Remains.** An increment after a locking statement is still a guarded delta even if its counter is not hot, and a larger insert locks only on its node. Locking those was not
tried: a counter that a stalled node holds would stop all its buyers, and there was no time to test that under faults. `LockKnownIssuesTest` shows both.

**Test.** `RowLockTest.laterWriteExcludesOnAnotherNode`. `ConcurrentWriteTest` counts the requests.

**Cost.** One round through the log for each such statement. Speed was not measured.
