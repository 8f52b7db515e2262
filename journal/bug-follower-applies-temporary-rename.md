# A follower applies the renaming of a temporary table

**Found by** an independent test of the fixes of queries and of the follower. **Open.** No fix was tried.

**Symptom.** After `CREATE TEMPORARY TABLE seat ...; RENAME TABLE seat TO draft` on MariaDB, the follower's permanent `seat` is named `draft`.
Swapping two temporary tables swaps the permanent ones. Without a permanent table, replication stops. `ALTER TABLE ... RENAME` has no such effect.

**Cause.** MariaDB logs this statement in row format too, but not the creation of the temporary table. The follower applies it like any other.

**Test.** `MariaDbFollowerTest.renameOfATemporaryTableKeepsThePermanentTable`.
