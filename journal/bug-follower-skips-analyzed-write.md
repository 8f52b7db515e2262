# A follower skips ANALYZE UPDATE

**Found by** an independent test of the follower's fixes.

**Symptom.** Under `binlog_format = STATEMENT`, `ANALYZE UPDATE` changes rows on MariaDB. The follower keeps the old rows and continues.

**Cause.** `SourceDefinition` takes every statement that starts with `ANALYZE` for maintenance.

**Open.** No fix was attempted.

**Test.** `MariaDbFollowerTest.analyzedWriteInStatementFormatStopsReplication`.
