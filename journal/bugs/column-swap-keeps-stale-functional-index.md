# A replaced column left a stale functional index

Found by an independent test of the SQL layer. `DROP INDEX k, DROP email, RENAME COLUMN new_email TO email, ADD UNIQUE k
((LOWER(email)))` kept the old column's entries: lookups missed rows and `REPLACE` deleted an unrelated one. A recreated `CHECK`
was not validated.

## Cause

Expressions are stored as text, and equal text was taken for equal values.

## Fix

`ColumnChanges` keeps an expression's results only if each name in it denotes the same slot, with unchanged values. The copy
decision, the validator of checks and the row converter all ask it, so it covers generated columns too.

That also closes a lead: a copy computed every generated column again, in the altering session's time zone, so adding a functional
index changed a stored `DATE(timestamp)`. It now computes only those that changed. Two more defects were nearby. A generated
column was computed before the default of a later column that it reads, and stored NULL; columns are now computed in the order of
their dependencies. A functional index on a generated column was refused with 3107.

## Tests

`AlterTableTest`: `recreatedFunctionalIndexHasTheValuesOfTheReplacingColumn`, `recreatedCheckIsValidatedOnTheReplacingColumn`,
`functionalIndexKeepsStoredValuesAndCanUseThem` and `generatedColumnSeesTheDefaultOfALaterColumn`.

## Cost

Such a statement now copies or reads the table. An index that is stale already must be dropped and added by two statements. Speed
was not measured.
