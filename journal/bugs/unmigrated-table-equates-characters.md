# A table of release 0.1.0 equates characters that MySQL distinguishes

Found by a comparison of the collations with MySQL. Until a table is migrated, `O’Brien` equals `O'Brien` in it, so `REPLACE` of one deleted the
other, and an upsert overwrote it.

## Cause

The table's keys were built by the old rules, and have room for only one of the two rows.

## Fix

If MySQL's rules would distinguish the two keys, `REPLACE` and upserts fail with 1062, as `INSERT` does, and the existing row stays.

`UPDATE` and `DELETE` fail with 1235 at a row that matches their `WHERE` clause only by the old rules. `MigratedConditionCheck` evaluates each deterministic
condition on one table again, with MySQL's collations. Skipping the row would silently omit the write of a row that the same condition has just read.

## Still open

Queries find the other row, and so do the subqueries, `ON` clauses and comparisons between two unmigrated tables in a write. Foreign keys keep the old
rules, so a check there would refuse the join of a child with its own parent, which the manual's repair of a failed migration needs. The migration ends this by itself.

## Test

`writeDoesNotOverwriteARowThatOnlyVersion1Equates` and `writeRefusesARowThatOnlyVersion1Selects` in `CollationMigrationTest`. The expected failure in `UpgradeKnownIssuesTest` now uses a subquery.

## Cost

An application that relied on the old equality gets 1062 or 1235 until the table is migrated, and another row afterwards. Meanwhile a write evaluates
such a condition once more for each matched row. Speed was not measured.

## Closed

No statement has the rules of an earlier release any more. The [table migration](../table-migration.md) reports the stored values that disagree, and `OutdatedValuesTest` repairs them in backups of each release.
