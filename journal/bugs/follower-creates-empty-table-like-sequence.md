# A follower created an empty table for `LIKE` of a sequence

**Found by** an independent test, as a lead (`follower_creates_empty_table_like_sequence`).

**Cause.** MariaDB 10.11 creates a sequence with the default options for `CREATE TABLE l LIKE a_sequence`, and logs only the statement. The follower created the table without its row.

**Fix.** Replication stops, and the error says to skip the statement and execute `CREATE SEQUENCE`. Adding the row was rejected: a table with a sequence's columns is a sequence here, but may be an ordinary table on the source.

**Test.** `MariaDbFollowerTest.tableLikeASequenceStopsReplication`.
