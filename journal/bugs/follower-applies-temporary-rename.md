# A follower applies the renaming of a temporary table

**Found by** an independent test of the fixes of queries and of the follower. **Open.** The log permits no fix.

**Symptom.** After `CREATE TEMPORARY TABLE seat ...; RENAME TABLE seat TO draft` on MariaDB, the follower's permanent `seat` is named `draft`.
Swapping two temporary tables swaps the permanent ones. Without a permanent table, replication stops. `ALTER TABLE ... RENAME` has no such effect.

**Cause.** MariaDB logs this statement in row format too, but not the creation of the temporary table. The follower applies it like any other.

**Tried.** The statement was logged once for a temporary and once for a permanent table on MariaDB 10.11, and the events were compared. They have the same header flags (the thread-specific one is
not set), GTID flags and status variables, an XID included. A MariaDB replica also renames its permanent table. The follower's account cannot read the source's schema, which may also have changed since.
That leaves stopping at every `RENAME TABLE`, which would break ordinary schema changes during a migration.

**Test.** `MariaDbFollowerTest.renameOfATemporaryTableKeepsThePermanentTable`.

## Closed

The defect is in MariaDB's log. `MariaDbFollowerTest.renameOfATemporaryTableIsAppliedAsByAReplicaOfMariaDb` shows that the source keeps its table, and that MariaDB's own replica renames it as the follower does.
