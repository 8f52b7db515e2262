# The collation migration kept stale results of LOWER and UPPER

Found by an independent test of the upgrade. After the migration, a unique index on `LOWER(name)` of a `utf8mb4_bin` column missed
'GROẞE HALLE' and admitted it a second time.

## Cause

`OutdatedValues` listed both functions as unchanged since release 0.1.0, but their tables had changed.

## Fix

Both are removed from the list. Tables that release 0.2.0 has migrated already need a repair, and nothing in their records tells
them from tables that it created. A definition now has the field `hasCurrentCaseMapping`, which new tables and migrations at
cluster version 4 set. A table without it that applies either function to other than a versioned collation is queued like an
unmigrated one: queries compute the value, and the table is copied once at version 4, when no node can continue the copy by the
old rule. Older nodes ignore the field, and drop it if they rewrite the record, which only causes another copy. If the stale index
has admitted duplicates, the table is `MIGRATION_FAILED` until they are removed.

The repair was also run on real nodes of 0.1.0, then 0.2.0, which missed the row, and then this code, which found it.

## Tests

`CollationMigrationTest.oldResultsOfLowerAreComputedAgainAlsoAfterAnEarlierMigration`.

## Cost

One optional field in the catalog. A table of release 0.2.0 with such an expression is copied once even if it never ran on 0.1.0,
and until then queries do not use that index. Speed was not measured.
