# A write at REPEATABLE READ fails if its source changes (open)

**Found by** an independent test of [the fix for outdated sources](write-source-uses-old-snapshot.md), which caused it.

**Symptom.** `INSERT ... SELECT` gets 1213 if a source row has changed since an earlier query of it, or since `WITH CONSISTENT SNAPSHOT`. That includes inserts into a temporary table.
`COMMIT` gets 1213 if a row was inserted into the source after the statement. MySQL 8.4 commits all of these.

**Cause.** The source is certified instead of locked, and a transaction has one snapshot for its plain and its current reads.

**Open.** No repair was tried. The fix stays, since without it such writes store outdated values without an error. Shared locks on the source would remove the failure of `COMMIT` only.

**Test.** Two expected failures in `WriteSourceTest`.
