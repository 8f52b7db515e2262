# A table lock deadlocks through a foreign key

**Found by** an independent test of the lock fixes.

**Symptom.** A transaction updates a child row. Another session locks the parent table with `WRITE`, and deletes the parent row. If the transaction reads the parent table,
both wait until the `DELETE` gets 1205. MySQL makes `LOCK TABLES` wait instead.

**Cause.** `LOCK TABLES` neither locks the child tables nor waits for their row locks, and deadlock detection does not see a wait for a table lock.
In 0.2.0 this order succeeded at `REPEATABLE READ`, because [the read did not wait](writer-reads-under-table-write-lock.md). That wrong answer was worse.

**Fix.** As in MySQL, `WRITE` also locks the tables that its cascades reach, and for reading their other children and their parents. The holder still gets 1100 for naming one.

**Test.** `tableLockWaitsForTheWriterOfAChildRow` and `tableLockCoversTheTablesOfItsForeignKeys` of `CrossNodeLockTest`.

**Cost.** `LOCK TABLES ... WRITE`, which dumps contain, blocks more sessions. At cluster version 1 it also blocks the reads of those tables.
