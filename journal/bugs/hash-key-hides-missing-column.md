# A follower takes a missing column for a hash

**Found by** an independent test of the [fix for short hash keys](follower-stops-at-hash-key.md).

**Symptom.** A table has `UNIQUE (code) USING HASH`, and MariaDB adds a last `BIGINT` column with `sql_log_bin = 0`. The follower discards that column's values without an error. Release 0.2.0 stopped, as it did for every row with such a hash.

**Cause.** The alteration makes the key an ordinary one, so the new column takes the position of the hidden hash. `RowEventTarget` still allowed one further `BIGINT` for each unique key.

**Fix.** That allowance is undone. With the default `binlog_row_metadata`, an event has no column names, so a hash cannot be told from a `BIGINT` column.

**Cost.** Replication stops at a short hash key again, as in release 0.2.0.

**Test.** `MariaDbFollowerTest.missingColumnOfATableWithAHashKeyStopsReplication`.
