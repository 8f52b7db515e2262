# A table with a binary literal failed after the upgrade

Found by an independent test of the upgrade. Release 0.1.0 served a virtual column `CRC32(CONCAT(section, 0xFF, label))`. After
the upgrade, `SELECT *` and `INSERT` failed with 3854.

## Cause

Release 0.1.0 decoded such a literal with U+FFFD. Release 0.2.0 made that an error, as in MySQL, also for stored definitions.

## Fix

The generated columns, defaults, key parts and checks of a table are bound by the old rule, and give the old results. Doing so
only for unmigrated tables would break them when they are migrated, and rewriting their text would need to know which literals are
used as text. A view of release 0.1.0, which has no stored collation, is bound by the old rule too. Queries and newer views keep the error.

## Tests

`CollationMigrationTest.binaryLiteralThatIsNotValidTextKeepsItsResult`, whose checksum is that of release 0.1.0, and
`ReleasedDataTest.viewWithABinaryLiteralKeepsItsResult`.

## Cost

A new table with such an expression works too, where MySQL creates it and refuses every write. Speed was not measured.
