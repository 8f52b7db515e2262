# A followed DEFAULT (NOW()) lost its fraction

**Found by** an independent test of replication.

**Symptom.** After `ADD d DATETIME(6) DEFAULT (NOW())`, MariaDB had 22:13:20.250000 and the follower 22:13:20.000000.

**Cause.** MariaDB gives a bare `NOW()` the precision of its column, and MySQL does not.

**Fix.** With MariaDB on either side, `ReplicatedExpressions` refuses that default for a column with a fraction in a table with rows. `DEFAULT NOW(6)` is applied.

**Tests.** `SourceDialectTest`: "NOW() in a column with a fraction". `ReplicaEqualityTest`.

**Cost.** None measured.
