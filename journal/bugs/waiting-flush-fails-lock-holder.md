# A waiting `FLUSH TABLES WITH READ LOCK` failed the holder of a row lock

**Found by** an independent test of the core, in whose record payments were repeated.

**Symptom.** A transaction holds a row lock, and that statement waits for it, as when `mysqldump --source-data` starts. The transaction then writes
another table, and gets 1213 for a lock cycle. In MySQL it commits. Release 0.2.0 has the bug too.

**Cause.** The statement [holds shared locks on the earlier tables](waiting-flush-hides-free-rows.md) while it waits. The write closes the cycle, so its transaction is the victim.

**Fix.** From cluster version 4 the lock table breaks such a cycle at the statement, whose locks no client knows of yet. Its granted table locks return to the end of its request.
Each leaves a marker for which only a transaction's first request waits. If the cycle remains, as when it runs through the statement's position in a queue, the statement's attempt fails and is repeated.
`LOCK TABLES ... READ` takes the same path. A waiting `LOCK TABLES ... WRITE` is unchanged; there MySQL has deadlocks too.

Twelve clients on three nodes locked their own rows of three tables, with 10 ms between statements, beside five `FLUSH`es with a timeout of 8 s. One run each, on a busy machine:

| Orders of the tables | Before: 1213s; `FLUSH`es granted | Without the markers | With them |
|---|---|---|---|
| As created | 0; 5 | 0; 5 | 0; 5 |
| Reversed | 1,095; 1 | 0; 0 | 0; 5 |
| Both | 32; 4 | 0; 0 | 0; 5 |
| All six | 109; 0 | 0; 0 | 0; 5 |

So the first attempt, without the markers, starved the statement. With them each took under a second. Granting a row lock beside the table lock was not built, because certification would reject its write.

An independent test of that fix found that a holder's `SKIP LOCKED` or `NOWAIT` on an earlier table still starved the statement. Such a read waits on the table's own marker, so the cycle remained
and every attempt failed. That marker is now deferred with its table lock.

**Test.** `WaitingFlushTest`, whose lock holder got 1213 before.

**Cost.** A new rule of the lock table. While any reservation or marker exists, a transaction's first request makes one more lookup for each lock. Speed: not measured separately.
