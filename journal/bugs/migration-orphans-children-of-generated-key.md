# The collation migration orphaned the children of a generated key

Found by an independent test of the upgrade. A foreign key referred to a stored digest of `UPPER(name)`. The migration computed
another digest for a Georgian name, and succeeded.

## Cause

Only foreign keys on text were validated, and only against the parent's old value.

## Fix

Stored columns are no longer recomputed. BlipDB also accepts a foreign key on a virtual column, which still is: `RowConverter`
fails the migration if the value of any column of a foreign key would change, in a parent or a child.

## Tests

`CollationMigrationTest.storedValuesAndTheirChildrenAreKept` and `virtualKeyThatWouldChangeKeepsItsTableAtVersion1`.

## Cost

Such a migration fails even if the changed row has no child. Speed was not measured.
