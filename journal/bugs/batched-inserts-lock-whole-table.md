# Imports in small batches locked whole tables and deadlocked

**Found by** an independent test of the row lock fixes, before their release.

**Symptom.** Three transactions each inserted 50,000 keys of their own, 500 per statement, and two got 1213. Beside one such import, an unrelated insert got 1205.

**Cause.** Since [later writes lock on all nodes](later-writes-do-not-exclude.md), they filled the lock table, and the next request took the whole index.

**Fix.** A write that would take the table beyond half of its capacity locks only on its node, as in 0.2.0. That covers `UPDATE` and `DELETE` too, but not a transaction's
first locking statement, nor one that stays within 100 locks and 64 KiB of keys. The origin decides, so it needs no cluster version.

**Rejected.** A range for each batch: random keys would make the ranges overlap. A limit for each transaction: enough of them would still fill the table.

**Test.** Both cases of `BatchedWriteLockTest` failed before.

**Cost.** Those writes do not exclude on other nodes; certification keeps the data right. Requests in flight are not counted, so over 50 imports that send
1,000 keys at the same moment can still fill the table. Speed was not measured.

What remains is the [known issue](../../docs/known-issues.md) `full_lock_table_blocks_unrelated_insert`.
