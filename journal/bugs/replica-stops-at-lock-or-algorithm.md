# A replica stopped at a LOCK, ALGORITHM or ENGINE clause

**Found by** an independent test of clients.

**Symptom.** `MODIFY price BIGINT, LOCK = NONE` stopped a MySQL replica with 1846. So could writes to a table with `ENGINE = MyISAM` or `ARCHIVE`, with other errors.

**Cause.** The binary log had the client's text, with clauses that mean something else on the replica.

**Fix.** The parser marks these values, and `ReplicaClause` replaces them with `DEFAULT` or `InnoDB` before the statement is committed. `ALGORITHM = COPY` remains.

**Test.** `BinaryLogTest.replicaAppliesDefinitionsWithAnyAlgorithmLockOrEngine`.

**Cost.** A logged statement is parsed again. A replica may lock or copy its table.
