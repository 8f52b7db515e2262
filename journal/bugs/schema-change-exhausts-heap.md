# A schema change exhausted the heap of every node

**Found by** an independent test, `schema_change_exhausts_heap_of_all_nodes`.

**Symptom.** `ALTER TABLE ... MODIFY body JSON` on a 27 MB value ended its node, then each node that resumed it, and again after each restart.

**Cause.** The contexts of `ChangePlan` and of the follower's checks charged no memory and saw no interruption.

**Fix.** `BudgetedContext` charges the writing statement, or an account of the batch. The batch also ends at `KILL`, at a shutdown, and when another node has ended the change.
For sites that charge nothing, `-XX:OnOutOfMemoryError` creates a file, from which a restarted node learns that it ran out of heap during a change (`ExecutionMarkers`). The second such report fails the change.

**Wrong guess.** A `finally` block deleted the marker of the execution, on the assumption that no Java code runs after the error. Only the first failing thread ends the JVM, and the others throw, so half of the reports were lost.

**Rejected.** Counting every crash would cancel a long index build after two ordinary failures. A claim before a takeover would conflict with, and so starve, every batch that takes over 3 s.

**Test.** `ChangeBudgetTest`.

**Cost.** One optional field in `Progress`, from cluster version 6. A value that a query cannot compute now fails a change too.
