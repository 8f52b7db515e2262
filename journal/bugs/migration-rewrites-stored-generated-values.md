# The collation migration rewrote stored generated values

Found by an independent test of the upgrade. A unique `CONCAT(code, '-', DATE(sold_at))`, stored by release 0.1.0 from a session
at +09:00, moved back a day during the migration, without a write or a warning.

## Cause

The migration computed every generated column that reads text again, in UTC. Its guard against the time zone and settings covered
only the other reason to recompute.

## Fix

Stored generated columns keep their values, as the changelog said. The guard now covers both reasons, for virtual columns and
functional key parts. Guarding stored columns instead of keeping them was rejected, because it would still change keys that other
tables refer to.

## Tests

`CollationMigrationTest.storedValuesAndTheirChildrenAreKept`.

## Cost

A stored value can reflect the old collation until its row is written. Values that release 0.2.0 has rewritten cannot be
recovered, since their time zone is unknown. Speed was not measured.
