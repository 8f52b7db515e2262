# ALTER TABLE dropped, renamed or narrowed the wrong index

Found by an independent test of the SQL layer. `RENAME INDEX new TO old, DROP INDEX old` dropped the new unique index. `DROP seat,
ADD seat INT` narrowed `UNIQUE (event, seat)` to `(event)`, so `REPLACE` deleted another row.

## Cause

Clauses were applied in their written order to one draft, so a name meant whatever the earlier clauses had left.

## Fix

`TableAlteration` follows MySQL's phases: drops, columns, simultaneous renames, visibility, additions. Key parts are assigned to
columns once all column clauses are known. MySQL 8.4 gives a part to the first column that had its name or is added under it, with
the old key length as a prefix; BlipDB does the same for strings. For another old type MySQL uses the byte width as the prefix,
which would make `UNIQUE (a)` unique in four characters, so BlipDB refuses with 1089.

The search also found that `DROP CONSTRAINT` could drop the only index of a foreign key, and that a prefix longer than its
modified column was refused instead of removed.

## Tests

`AlterTableTest.indexClausesReferToTheTableBeforeTheStatement` and `indexOfAForeignKeyCannotBeDroppedAsAConstraint`.
`AlterTableDifferentialTest` compares random statements of several clauses with MySQL.

## Cost

Some statements that MySQL refuses are now refused too. Speed was not measured.
