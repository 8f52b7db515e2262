# A followed REPLACE keeps a column that it omits

**Found by** an independent test of the follower's fixes. Still open.

**Symptom.** With `binlog_row_image = MINIMAL`, `REPLACE INTO sale (id, price)` resets the row's other columns on MariaDB. The follower silently keeps their values, and so does a MariaDB replica.

**Cause.** The row event omits the columns that the statement does not name, so it looks like that of an `UPDATE`. No fix was tried: stopping would refuse every minimal update.

**Test.** `MariaDbFollowerTest.replacementWithAMinimalRowImageResetsAnOmittedColumnOrStopsReplication`, which is expected to fail.

## Closed

A follower stops with 1235 at any after-image of MariaDB that lacks a column. `FULL` is MariaDB's default, and MySQL's minimal images are still followed. Test: `MariaDbFollowerTest.partialRowImageStopsReplication`.
