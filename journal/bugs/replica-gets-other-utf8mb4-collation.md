# `DEFAULT CHARSET=utf8mb4` became `utf8mb4_general_ci` on a MySQL replica

**Found by** an independent test of the binary log. Two keys that differ here then stopped the replica with 1062.

**Cause:** statements lacked the status variable `default_collation_for_utf8mb4`, without which a replica assumes MySQL 5.7.

**Fix:** the `MYSQL` dialect writes it, from the same seqno as [the server version](replica-loses-column-after-functional-index.md). Tables that a replica has already created keep their collation.

**Test:** `BinaryLogTest.mySqlReplicaKnowsTheColumnOrderAndDefaultCollationOfItsSource`, whose first assertion hides this one without the fix; the script showed it. **Cost:** 3 bytes a statement.
