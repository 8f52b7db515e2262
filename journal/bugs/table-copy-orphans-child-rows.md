# A table copy left orphans

Found by an independent test of the SQL layer. With `foreign_key_checks = 1`, `MODIFY id INT AUTO_INCREMENT` renumbered a parent,
and `VARCHAR` to `CHAR` trimmed one, while the children kept the old values.

## Cause

Only added foreign keys were validated, and the types of existing ones were only checked for compatibility.

## Fix

As in MySQL, a change that gives new values to a column of a kept foreign key is 1832 or 1833 unless the checks are off. A
self-referencing key that is added together with such a change of its parent column is 1235, because it would be validated against
the old values. Validating instead of refusing was rejected: it needs a pass over every child table, and a MySQL replica would
refuse the statement.

## Tests

`AlterTableTest.copyCannotChangeTheValuesOfAForeignKey`.

## Cost

Harmless conversions of such a column, such as shortening it or converting a self-referencing table, now need `foreign_key_checks
= 0`. Speed was not measured.
