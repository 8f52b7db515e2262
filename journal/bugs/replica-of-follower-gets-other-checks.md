# The replica of a follower gets other checks

**Found by** an independent test of the follower.

**Symptom.** A cluster follows MariaDB with its own binary log on.

- A MySQL replica stops at the second table with an unnamed table check, because `CONSTRAINT_1` is a duplicate. This is new with [MariaDB's names for checks](follower-keeps-dropped-check.md). That fix stays, because its bug was silent and needed no replica.
- A MySQL replica stops when a named check of a table from `CREATE TABLE ... LIKE` is dropped, or its column renamed.
- After `RENAME COLUMN` of a column with a check, a MariaDB replica stops at the next unnamed `ADD CHECK`. It also keeps the check after a `MODIFY` of the column, and refuses valid rows of its own clients.

**Cause.** The log carries the text that `ImpliedActions` wrote for BlipDB. In MySQL the names of checks are unique in a database, and `LIKE` generates new ones. MariaDB renames the column's check itself, so the implied `ADD CHECK` creates a second one, named `CONSTRAINT_1`.

**Fix.** In the `MARIADB` dialect, the check of a renamed column is named `column:NAME`. That takes no generated name on the replica, and a later `MODIFY` drops it there too.

**Cost.** The MariaDB replica evaluates the condition twice.

**Open** for a MySQL replica. It would need other names than the cluster's, also in dumps and in the statements of clients.

**Tests.** `ReplicationKnownIssuesTest.mariaDbReplicaOfAFollowerAppliesChecks`; for the open part, `mySqlReplicaOfAFollowerAppliesChecks`.
