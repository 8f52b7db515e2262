# Following MariaDB stopped at a short hash key

**Found by** tests of replication with real servers.

**Symptom.** The follower stopped at the first row of a table with `UNIQUE (code) USING HASH` on an `INT`.

**Cause.** MariaDB logs a hidden hash column for that key, which the table here lacks.

**Fix.** `DeclaredStorage` records that the table had such a key. Its rows may then end with up to one further `BIGINT` for each unique key. The exact number is unknown, because MariaDB can drop the hash when it alters the table.

**Cost.** In such a table, a last `BIGINT` column that was added on the source without logging can be taken for a hash. A table that release 0.2.0 has loaded lacks the record, and still stops replication.

**Tests.** `ReplicationKnownIssuesTest.tableWithAShortHashKeyIsFollowed`, `MariaDbFollowerTest.rowsOfATableWithAHashKeyAreFollowed` and `missingColumnOfATableWithoutAHashKeyStopsReplication`.
