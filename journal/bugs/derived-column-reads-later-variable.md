# A derived column read a user variable after the enclosing query's assignment

**Found by** an independent test of the fixes of queries.

**Symptom.** After `SET @x = 7`, `SELECT @x := id, previous FROM (SELECT id, @x AS previous FROM t) d` returned `id` as `previous`.

**Cause.** Since the fix of [view_computes_filtered_rows](view-computes-filtered-rows.md), a derived column is computed at its first use.

**Fix.** An item that reads a user variable is computed with its row, as in 0.2.0. MySQL materializes the table, so later rows can still differ, as [Compatibility](../../docs/compatibility.md) says.

**Test.** `WriteDifferentialTest.derivedColumnReadsAVariableBeforeTheEnclosingQueryAssignsIt`.

**Cost.** Such an item is also computed for rows that the enclosing query excludes.
