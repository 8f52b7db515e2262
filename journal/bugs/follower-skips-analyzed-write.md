# A follower skips ANALYZE UPDATE

**Found by** an independent test of the follower's fixes.

**Symptom.** Under `binlog_format = STATEMENT`, `ANALYZE UPDATE` changes rows on MariaDB. The follower keeps the old rows and continues.

**Cause.** `SourceDefinition` takes every statement that starts with `ANALYZE` for maintenance.

**Fix.** Only `ANALYZE TABLE` is skipped; any other `ANALYZE` stops replication. The search for the same mistake found one more: a single write in statement format before a `ROLLBACK` was discarded,
although it had changed a MyISAM table. It now stops replication too.

**Cost.** None.

**Test.** `MariaDbFollowerTest.analyzedOrRolledBackWriteInStatementFormatStopsReplication`.
