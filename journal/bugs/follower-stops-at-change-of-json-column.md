# A change of MariaDB's JSON column stopped the follower

**Found by.** An independent test of the fixes of replication, which compared them with release 0.2.0.

**How it showed.** A rename stopped with 3959, plain text after `MODIFY j TEXT` with 3819, and `ADD j JSON, ALGORITHM = INSTANT` because of the algorithm.

**Cause.** `JSON` had become `LONGTEXT` with a check. That belongs to the column on MariaDB, but to the table here, where adding it visits every row.

**Fix.** `JsonChecks` drops or renames the check in the same statement, also for a table from a dump. A followed `INSTANT` is ignored. Other checks of a column still stop replication in these ways, as in 0.2.0.

The same test found that rows which a dropped unique key had sorted on the source were numbered in their order of insertion. `SourceTables` now forgets that order. The rows of a partitioned table are still numbered differently.

**Tests.** `SourceDialectTest`: the cases under "The check of a JSON column", and "rows in the order of a dropped key".

**Cost.** Such a change validates the column again. Not measured.
