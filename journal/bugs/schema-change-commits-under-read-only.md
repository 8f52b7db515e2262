# A schema change committed under read_only

Found by an independent test of the global variables. `SET GLOBAL super_read_only = ON` returned, and a running `ALTER TABLE ... MODIFY` then
published its converted values.

**Cause:** only the first step of a change checks the variable.

**Fix:** as in MySQL, turning `read_only` or `super_read_only` on waits until no client's change is pending. Both are edits of the catalog, so no
change starts between the check and the commit. Cancelling the change at its publication was rejected: it loses the work, and a node of an earlier release
that continues it would not check.

**Test:** `ReadOnlyChangeTest.readOnlyWaitsForARunningChange`.

**Cost:** the statement can wait for as long as a table copy, or fail with 1205. Writes continue meanwhile.
