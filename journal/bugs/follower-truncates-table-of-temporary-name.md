# `TRUNCATE` of a temporary table empties the follower's permanent table

**Found by** an independent test (`follower_truncates_table_of_temporary_name`).

**Cause.** A session without `binlog_format = ROW` logs its temporary tables. The follower created one in a session that it closed at once, so the next statement found the permanent table.

**Fix.** Replication stops at `CREATE TEMPORARY TABLE`. If the creation precedes the position, only the event's thread-specific flag remains. MySQL 8.4 and MariaDB 10.11 both set it for a permanent table too, once the calling procedure has used any temporary table, and no status variable separates the two cases on both: the DDL's transaction id, which I tried first, is also there for MySQL's `TRUNCATE` of a temporary table. So the follower stores the id of its first connection. It has seen every event of a later session, whose flagged statement therefore names a permanent table. That of an earlier session stops replication.

**Tests.** `SourceDialectTest.temporaryTableThatPrecedesThePositionStopsReplication`, and the two scenarios with temporary tables in `definition-corpus.txt`.

**Cost.** A procedure that uses a temporary table and then truncates or alters a permanent one stops replication if its session is older than that connection, or is on another server. One more record among the follower's, under cluster version 6.
