# The deletion of a parent deadlocked at the end of its table's copy

**Found by** the same simulation as [a wrong answer](restarted-insert-misses-parent-deletion.md). It had no 1213 in 1,553 rounds of six transactions without DDL, and a lock cycle in about 1% of the rounds during copies of the parent.

**Cause.** A real cycle. During a copy a deletion locks the parent in both the old and the new keyspace. [`ForeignKeyOrder`](parent-deletion-deadlocks-with-child-insert.md) knew only the old one as a parent,
so the order was the old parent, the children, the new parent. A request that waited through the copy's last step then met statements on the new definition, which lock the new parent before the children.

**Fix.** The keyspaces of a pending change count as those of their table.

**Test.** `ParentDeletionDuringChangeTest.deletionThatOutlastsACopyOfTheParentDoesNotDeadlock` failed in 2 of 5 repetitions, depending on the timing of the copy's thread.
With both fixes the simulation had no 1213 in 1,753 rounds beside 1,269 schema changes.
