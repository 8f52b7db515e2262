# Following MariaDB stops at a short hash key

**Found by** tests of replication with real servers. **Open.**

**Symptom.** The follower stops at the first row of a table with `UNIQUE (code) USING HASH` on an `INT`.

**Cause.** MariaDB logs a hidden hash column for that key, which the table here lacks.

**Tried.** The catalog recorded that a table had such a key, and its rows could then end with one further `BIGINT` for each unique key. MariaDB can drop the hash when it alters the table, so this
[silently discarded a real column](hash-key-hides-missing-column.md), and was undone.

**Test.** `ReplicationKnownIssuesTest.tableWithAShortHashKeyIsFollowed`, which is expected to fail.
