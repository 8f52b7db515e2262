# A replica stops at definitions of keys

**Found by** an independent test of clients and connectors, which compared real replicas with their source after each of 65 scripts. **Open** except for `DROP TABLE`.

**Symptom.** A MySQL or MariaDB replica stops at a foreign key that one `ALTER TABLE` drops and adds under the same name, at a foreign key of a partitioned table,
and at a unique key that lacks the partitioning column. A MariaDB replica also stops at two statements that MySQL accepts: `DROP TABLE` that names a parent before its child,
and `DROP COLUMN` of a part of a composite unique key.

**Cause.** BlipDB accepts these statements and logs their text. The dialect `MARIADB` does not name the changed key, and MariaDB drops one table at a time.

**Fix.** In that dialect, a drop of several tables is logged without `foreign_key_checks`, at no cost. That setting does not help the replaced foreign key, which MariaDB still refuses with 1826. No fix was tried for the other cases.

**Tests.** `ReplicationKnownIssuesTest.mariaDbReplicaDropsAParentTogetherWithItsChild`, and the cases of `replica_stops_at_key_definitions` in `ReplicationKnownIssuesTest`, which are expected to fail.
