# Following MariaDB stops at a short hash key (open)

**Found by** tests of replication with real servers.

**Symptom.** The follower stops at the first row of a table with `UNIQUE (code) USING HASH` on an `INT`.

**Cause.** MariaDB logs a hidden hash column for that key, which the table here lacks.

**Open.** No fix was tried for this case. The stop names its cause and changes no data.

**Test.** `ReplicationKnownIssuesTest.tableWithAShortHashKeyIsFollowed`, an expected failure.
