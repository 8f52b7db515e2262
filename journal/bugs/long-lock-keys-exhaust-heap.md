# Row locks on long keys ended the majority

**Found by** a design review, and shown by an independent stress test.

**Symptom.** Ten sessions on a node with a 3 GB heap locked 90,000 absent keys of 3,000 bytes. Both other nodes, with 400 MB, ended with OutOfMemoryError.

**Cause.** The lock table limited the number of locks, not their bytes. The search found four more gaps: the rest of a waiting request was not counted;
any number of transactions could each have 100 locks beyond the limit; one key could exceed the 4 MiB of a request, and `NOWAIT` requests had no byte limit;
and one log entry could hold 64 requests of 4 MiB.

**Fix.** From cluster version 4, `LockCapacity` counts the locks and key bytes of holders and waiters, and the reserve for small transactions is bounded.
A request that does not fit takes whole indexes, as before. The limits are constants that fit the smallest supported heap, so no heap size has to be
replicated. At any version, the origin limits each request and each entry to 4 MiB.

An old log still builds its large table. Nodes had ended when a flush copied it, so periodic flushes now wait until the origin has released those locks.
Three nodes that release 0.2.0 had left in this state started with their data.

The change from version 3 to 4 would have replaced the table with an empty one, as the change from 1 to 3 does. It now keeps it.

**Tests.** `LockTableTest`: `longKeysOfHoldersAndWaitersStayWithinTheByteLimit`, `manySmallTransactionsStayWithinTheReserve`,
`keyThatExceedsARequestLocksItsKeyspace`. `RowLockTest.lockOutlastsTheEndOfAnUpgrade`.

**Cost.** A rule of the lock table at version 4. Beyond 8 MiB of keys, locks are coarser. Speed was not measured.
