# CONVERT TO CHARACTER SET erased an added column

Found by an independent test of the SQL layer. After an instant `ADD currency ... NOT NULL DEFAULT 'EUR'`, a `MODIFY` of that
column beside `CONVERT TO CHARACTER SET` left NULL in every older row. A column added beside the conversion lost its default in
the same way.

## Cause

Rows that precede an instant `ADD COLUMN` take its value from the catalog. Each clause discarded that value if it changed the
stored format, expecting a table copy. The copy was decided from the first and the last type, which were equal.

## Fix

`TableDraft.build` assigns the value from the same two types that decide the copy. `CONVERT TO` runs after all column clauses, as
in MySQL, and the values of added columns are computed after it.

The search for other intermediate types found a second loss. On a table that awaits its collation migration, any `MODIFY` of an
added text column first got the new collation version and then the old one, and so erased the column. The same fix covers it.

## Tests

`AlterTableTest.conversionKeepsTheValuesOfAddedColumns`,
`CollationMigrationTest.widenedColumnOfAnUnmigratedTableKeepsItsValueInOlderRows` and `AlterTableDifferentialTest`.

## Cost

No format changes. Values that were erased cannot be recovered from the table. Speed was not measured.
