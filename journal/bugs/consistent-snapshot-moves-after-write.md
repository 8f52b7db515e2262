# WITH CONSISTENT SNAPSHOT moved to a later snapshot

**Found by** an independent test of transactions against MySQL 8.4.

**Symptom.** After an `UPDATE` of a row that had changed since the start, plain reads returned later commits.

**Cause.** A statement whose rows had changed advanced any snapshot. Only update locks were disabled.

**Fix.** The snapshot is pinned, and whatever would advance it, a wait for a table lock included, gives 1213 as documented. `READ COMMITTED` is unaffected, as in MySQL.

**Test.** `CurrentReadTest.consistentSnapshotConflictsInsteadOfMoving`.

**Cost.** Those transactions fail where they used to go on with other data.
