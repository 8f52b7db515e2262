# A replica stops at definitions of keys

**Found by** an independent test of clients and connectors, which compared real replicas with their source after each of 65 scripts. Still open.

**Symptom.** A MySQL or MariaDB replica stops at a foreign key that one `ALTER TABLE` drops and adds under the same name, at a foreign key of a partitioned table,
and at a unique key that lacks the partitioning column. A MariaDB replica also stops at two statements that MySQL accepts: `DROP TABLE` that names a parent before its child,
and `DROP COLUMN` of a part of a composite unique key.

**Cause.** BlipDB accepts these statements and logs their text. The dialect `MARIADB` does not reorder the dropped tables, or name the changed key.

**Test.** The cases of `replica_stops_at_key_definitions` in `ReplicationKnownIssuesTest`, which are expected to fail.
