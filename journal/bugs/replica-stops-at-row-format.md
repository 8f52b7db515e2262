# A replica stopped at the row format of a MyISAM table

**Found by** an independent test of the fixes for dumps, transactions and replicas.

**Symptom.** `ENGINE = MyISAM ROW_FORMAT = FIXED` or `KEY_BLOCK_SIZE = 1024` stopped a replica.

**Cause.** [An earlier fix](replica-stops-at-lock-or-algorithm.md) logged the engine as InnoDB, but kept options that InnoDB refuses.

**Fix.** `ROW_FORMAT` is logged as `DEFAULT`, and a table's `KEY_BLOCK_SIZE` as 0.

**Test.** `BinaryLogTest.replicaAppliesDefinitionsWithAnyAlgorithmLockOrEngine`.

**Cost.** A replica does not compress a table with `ROW_FORMAT = COMPRESSED`.
