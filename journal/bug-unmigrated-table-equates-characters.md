# A table of release 0.1.0 equates characters that MySQL distinguishes

Found by a comparison of the collations with MySQL. Until a table is migrated, `O’Brien` equals `O'Brien` in it, so `REPLACE` of one deleted the
other, and an upsert overwrote it.

## Cause

The table's keys were built by the old rules, and have room for only one of the two rows.

## Fix

If MySQL's rules would distinguish the two keys, `REPLACE` and upserts fail with 1062, as `INSERT` does, and the existing row stays.

## Still open

A condition such as `name = 'O’Brien'` finds the other row, also in `UPDATE` and `DELETE`. Checking it again by the new rules was rejected:
foreign keys, ranges and groups would keep the old ones, so a child could fail to join its own parent. The migration ends this by itself.

## Test

`CollationMigrationTest.writeDoesNotOverwriteARowThatOnlyVersion1Equates`. The expected failure in `UpgradeKnownIssuesTest` now uses `DELETE`.

## Cost

An application that relied on the old equality gets 1062 until the table is migrated, and a second row afterwards. Speed was not measured.
