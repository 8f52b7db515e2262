# A waiting `FLUSH TABLES WITH READ LOCK` fails the holder of a row lock (open)

**Found by** an independent test of the core, in whose record payments were repeated.

**Symptom.** A transaction holds a row lock, and that statement waits for it, as when `mysqldump --source-data` starts. The transaction then writes
another table, and gets 1213 for a lock cycle. In MySQL it commits. Release 0.2.0 has the bug too.

**Cause.** The statement [holds shared locks on the earlier tables](bug-waiting-flush-hides-free-rows.md) while it waits. The write closes the cycle, so its transaction is the victim.

**Not fixed yet.** The statement could wait for one table at a time without holding a lock, or be the victim of every cycle, since it repeats its attempt anyway.

**Test.** `WaitingFlushTest.lockHolderWritesAnotherTable`, an expected failure.
