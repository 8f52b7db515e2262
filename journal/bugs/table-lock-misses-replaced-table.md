# A table lock was granted beside a writer of a table that had been replaced

**Found by** a recorded history. The `UPDATE` of a hot counter was answered, `FLUSH TABLES WITH READ LOCK` returned 66 ms later, and the sale's next statement got 1213 for a "lock cycle".

**Cause.** The statement chose the keyspaces to lock from the catalog at its start, and then waited 2.6 s for the transaction of a paused router. Meanwhile an `ALTER TABLE` copied the counter's table
to a new keyspace. The sale locked its row there, where the statement did not look. The catalog edit that records the lock used the latest catalog, so it fenced the sale, whose replay may not wait for a table lock.
`LOCK TABLES` had the same gap, and so had `TRUNCATE`, `RENAME TABLE` and, for the global lock, `CREATE TABLE`. Neither the counter nor the isolation level played a part.

**Fix.** The edit checks that the row lock guard holds the keyspaces of the tables in its own catalog, and otherwise the statement tries again.
`FLUSH` now takes [the global lock](../lock-table.md), which covers future keyspaces.

**Test.** `WaitingFlushTest.writerOfATableThatWasReplacedDuringTheWaitDoesNotFail`. All four cases got 1213 before.

**Cost.** One comparison for each `LOCK TABLES`.
