# A locking read at READ COMMITTED missed an uncommitted insert

**Found by** a comparison of [`NOWAIT`](nowait-misses-uncommitted-row.md) with MySQL 8.4.

**Symptom.** `FOR UPDATE` returned no row for another transaction's insert. MySQL waits, or returns 3572 with `NOWAIT`.

**Cause.** That level locks only the rows of the snapshot. The lock table could not tell an insert from a lock on an absent key, for which the read must not wait.

**Fix.** From cluster version 4, the lock on a new key is marked. A statement searches what it has traversed for such locks, waits, and executes again.
The table releases the awaited lock as it grants it: a reader that kept an index entry could deadlock with the holder of its row.

**Remains.** Inserts that [lock implicitly](../../docs/locks.md#explicit-and-implicit-locks) are not seen. A statement searches its first 10,000 ranges and absent keys, and waits twice at most.

**Test.** `UncommittedInsertTest`.

**Cost.** The insert of a key that was locked while absent takes a round through the log. The search for a range traverses all locks unless its index has had range locks lately. Speed was not measured.
