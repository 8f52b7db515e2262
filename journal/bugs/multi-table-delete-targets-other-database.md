# A multi-table DELETE deleted from another database

Found by an independent test of queries. Under `USE staging`, `DELETE ticket FROM shop.ticket JOIN ticket USING (id)` deleted the
rows of `shop.ticket`.

## Cause

A target was resolved like the qualifier of a column: without a database it matched a table of any database, and the first match
was taken.

## Fix

As in MySQL 8.4, a target without a database is an alias or a table of the default database, one with a database is never an
alias, and two matches are 1066. `FOR UPDATE OF` and `ON DUPLICATE KEY UPDATE` ignored the database too, and now compare it. The
targets of `UPDATE` are columns, and were already ambiguous (1052).

## Tests

`SameNamedTablesTest`.

## Cost

`DELETE t FROM other.t` is now 1109, as in MySQL. Speed was not measured.
