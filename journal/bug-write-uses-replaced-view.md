# A write through a replaced view reaches the old table

**Found by** an independent test of fixes. Still open; no fix was tried.

**Symptom.** A `REPEATABLE READ` transaction reads any table. Another session points a view at a new table, or drops it. The transaction then writes through the view,
and commits to the old table. MySQL writes to the new table, or gives 1146. `READ COMMITTED` and `SERIALIZABLE` commit nothing to the old table.

**Cause.** Probably the view is resolved in the transaction's snapshot, and this level does not certify that read.

**Test.** `DefinitionKnownIssuesTest.writeThroughAReplacedViewReachesItsNewTable`, which is expected to fail.
