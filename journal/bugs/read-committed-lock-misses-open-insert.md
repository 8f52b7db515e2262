# A locking read at READ COMMITTED missed an uncommitted insert (narrowed)

`read_committed_lock_misses_open_insert`, **found by** a comparison of [`NOWAIT`](nowait-misses-uncommitted-row.md) with MySQL 8.4.

**Symptom.** `FOR UPDATE` returned no row for another transaction's insert. MySQL waits, or returns 3572 with `NOWAIT`.

**Cause.** That level locks only the rows of the snapshot. The lock table could not tell an insert from a lock on an absent key, for which the read must not wait.

**Fix.** From cluster version 4, the lock on a new key is marked. A statement searches what it has traversed for such locks, waits, and executes again.
The table releases the awaited lock as it grants it: a reader that kept an index entry could deadlock with the holder of its row.

**Second fix.** An independent test found three gaps.

- Inserts that [locked implicitly](implicit-locks-do-not-exclude.md) were not seen.
- A statement searched only its first 10,000 ranges and absent keys. It now searches the table whenever it has 20,000, and keeps only the inserts that it finds. If no barrier preceded that, it executes once more.
- It waited twice at most, although each wait can let a join reach another insert that preceded the statement. It now waits for every transaction that had a lock at its second wait. Those are finitely many.

**Remains.** The inserts of the transactions that begin after that. Without a limit, a read of the end of a table would not end while inserts overlap, as those of an on-sale always do.
A range lock that holds the new inserts back would block them for as long as the read waits for an old one, which InnoDB does not. Neither was built.

**Tests.** `UncommittedInsertTest`, and the `readCommitted` tests of `OpenWriteLockTest`. `ImplicitLockKnownIssuesTest` shows the rest.

**Cost.** The insert of a key that was locked while absent takes a round through the log. The search for a range traverses all locks unless its index has had range locks lately. Speed was not measured.
