# Logged DDL gave a replica other values

**Found by.** Independent tests of the binary log and of dumps, and then a generated comparison.

**How it showed.** Views and `CREATE TABLE ... SELECT` under `NO_BACKSLASH_ESCAPES` arrived with doubled backslashes. On a MariaDB replica, the default collation became `utf8mb4_general_ci`, whose padding later stopped it with 1062, and `ADD JSON NOT NULL` stored another value.

**Cause.** Regenerated text was logged with the session's syntax modes, and other text was logged as written, although it means something else to MariaDB.

**Fix.** Regenerated text is logged without those modes. In the `MARIADB` dialect the follower's translator removes comments and a column's `REFERENCES`, and names `utf8mb4_uca1400_nopad_ai_ci` where the default collation is implied. Putting that collation into every event as the server's was tried first, and stopped a MySQL replica of the same log. `LoggedAlteration` and `RowConverter` apply the follower's rules for values, and refuse the rest with 1235. All of it happens on the statement's own node, so nodes still write equal bytes.

**Tests.** `ReplicaEqualityTest`.

**Cost.** While the log is on, some `ALTER TABLE` statements are refused that a given replica would have repeated correctly, and so is a write during such a change whose value cannot be converted alike.
