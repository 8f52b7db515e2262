# A write through a replaced view reaches the old table

**Found by** an independent test of fixes.

**Symptom.** A `REPEATABLE READ` transaction reads any table. Another session points a view at a new table, or drops it. The transaction then writes through the view,
and commits to the old table. MySQL writes to the new table, or gives 1146. `READ COMMITTED` and `SERIALIZABLE` commit nothing to the old table.

**Cause.** The view's descriptor was a plain read, which this level does not certify.

**Fix.** A write certifies all its descriptors, and [validates them before it answers](earlier-snapshot-locks-replaced-table.md).

**Test.** `WriteSourceTest.writeThroughAReplacedViewReachesItsNewTable`.

**Cost.** A write certifies more descriptors. Speed was not measured separately; see [the cost of all fixes](../cost-of-fixes.md).
