# A row that one transaction inserted and deleted never reached a change consumer

**Found by** an independent acceptance test, with the outbox pattern of change capture. The follower's half of that report has its own file.

**Cause:** a writeset has only each key's final value, and the log was derived from it.

**Fix:** when a transaction deletes a row that it has inserted, and the log is on, it adds the row to its writeset as an *annotation*: an uncertified write to a reserved keyspace, which nodes pass to the capture and do not apply. Being a write, it obeys savepoints and size limits.
The encoder logs each such row as an insertion and a deletion. Statement order is still unknown, so it places them after the other deletions, and logs a row that had one of their unique values as deleted and inserted. A replica then meets no duplicate.

Rejected: storing these rows under a real key, which would keep deleted data in the store and its backups.

**Test:** `BinaryLogTest.rowsThatOneTransactionInsertsAndDeletesAreLogged`, with a MySQL and a MariaDB replica.

**Cost:** it needs cluster version 4. Such a row counts twice against the size of a transaction. Several updates of one row are still logged as one.
