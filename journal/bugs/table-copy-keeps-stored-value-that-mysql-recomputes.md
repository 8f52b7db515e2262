# A table copy keeps a stored value that MySQL computes again

Found by an independent test of the changes to `ALTER TABLE`. A stored `DATE(sold_at)` was written at +00:00, and a session at +09:00
changed the type of another column. MySQL computed the next day and BlipDB kept the date, so source and replica differed, in either direction.

## Cause

A copy keeps unchanged stored columns, so that adding a functional index does not change them. Release 0.2.0 computed them in every copy, and MySQL does
under `ALGORITHM=COPY`.

## Partial fix

From cluster version 4, a client's change that converts a column computes all generated columns again if a stored one depends on the time zone. The pending change
records that. Tables with foreign keys, expressions that read other settings, and a binary log for MariaDB are exempt.

## Why the rest is refused

Computing them again is wrong for a followed source whose `SYSTEM` time zone is not UTC, where keeping them is right, and can orphan the children of a
generated key. A fix must record in the pending change whether its time zone is known, and exempt the columns of foreign keys. That is not enough, though: MySQL also copies where
BlipDB visits no row, as from `INT` to `BIGINT`, and MariaDB decides differently again. Refusing every such statement on a replicated table would break the usual case of
one time zone. So a change for which MySQL copies the table (`MySqlCopies`) compares each such value with its expression in the statement's zone, and is error 1235 on a difference.
On MySQL 8.4 that also holds for a new `CHECK`, foreign key or expression default, and for a `VARCHAR` that grows past 255 bytes, but not for `FORCE`. The cost is a scan, only for tables with such a column.

## Tests

`tableCopyComputesAStoredColumnInTheTimeZoneOfItsSession` in `DefinitionLockComparisonTest` and `AlterTableComparisonTest.tableCopyRefusesToKeepAValueOfAnotherTimeZone`. The bug was shown on real processes, with MySQL 8.4 as source and as replica.
