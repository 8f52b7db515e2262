# Adding an AUTO_INCREMENT column serializes the table's writers

**Found by** an independent test of the operator's tools.

**Symptom.** During `ALTER TABLE ... ADD id INT AUTO_INCREMENT`, one open update blocked the writers of all other rows. Beside four writers of one row each,
the change copied 189 of 20,000 rows in 45 s.

**Cause.** Every write locked the change's counter until its transaction ended, also if its row had a number already. Batches do not wait for a lock, so they shrank to one row.

**Fix.** A write of a copied row that keeps its number does not use the counter. The same copy now ends in about 2 s.

**Open.** An insert, and the first write of a row that is not copied yet, still hold that lock. They need numbers from a transaction of their own, as does the copy,
which would otherwise conflict with each reservation. That was not tried.

**Tests.** `PendingChangeTest.updateOfANumberedRowDoesNotBlockOtherWriters` and, as an expected failure, `insertsDoNotWaitForEachOtherWhileAnAutoIncrementColumnIsAdded` in `DefinitionKnownIssuesTest`.

**Cost.** None is known.

## Closed

The change now runs as `LOCK=SHARED`. It first waits for open writers, and later ones wait for it, so none holds the counter, and none can starve the copy.
The lock is part of the pending change, or a node that continued it would have the bug again.

**Test.** `LockingChangeTest`.
