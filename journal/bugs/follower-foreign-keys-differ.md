# Followed DDL created other foreign keys than the source's

**Found by.** An independent test of the binary log.

**How it showed.** Children that MariaDB had deleted stayed, and live rows were deleted by a cascade that the source did not have.

**Cause.** Cascades are not logged, so the follower computes them from its own keys, and it created those by MySQL's InnoDB rules. MariaDB honours a column's `REFERENCES` and names a constraint after `FOREIGN KEY name`. MyISAM ignores foreign keys.

**Fix.** `SourceDialect` rewrites a statement so that it spells out what the source implied. The text is rewritten, not the tree, because the cluster's own binary log passes the text on. The same step gives `CHARSET utf8mb4` the source's collation, which decides what a cascade matches, and makes MariaDB's `JSON` the text column that its dumps have.

A foreign key of a table with another engine stops replication. The catalog has no engines, and Hibernate adds keys by a later `ALTER TABLE`, so `SourceTables` records the engines that followed statements name. Other engines needed [a second fix](follower-assumes-innodb.md).

A cascade also recomputed the child's generated columns in the applier's time zone. It now keeps those that do not depend on the key.

**Tests.** `SourceDialectTest`: the cases under "Foreign keys" and "Collations".

**Cost.** One new record in the follower's keyspace, which older releases ignore, and one read of it for each commit. Speed not measured.
