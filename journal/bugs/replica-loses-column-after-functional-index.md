# A column added to a table with a functional index reached a MySQL replica as NULL

**Found by** an independent test of the binary log.

**Cause:** GTID events had no server version, so the replica assumed a source that sends its hidden index columns, and mapped later columns to the wrong positions.

**Fix:** GTID events carry the commit time and version 8.4.0. Every node must write the same bytes, so the log's clock commits a marker once the cluster has version 4, and the events change at that seqno.

**Same mistake elsewhere:** [the default collation](replica-gets-other-utf8mb4-collation.md).

**Test:** `BinaryLogTest.mySqlReplicaKnowsTheColumnOrderAndDefaultCollationOfItsSource`. **Cost:** 12 bytes a transaction. The event's transaction size is 0, since it is written before the rows.
