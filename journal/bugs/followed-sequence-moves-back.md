# A followed sequence issues values twice after the switch

**Found by** an independent test (`followed_galera_sequence_moves_back`, also with `--rollback`, and `plain_sequence_check`).

**Symptom.** The follower's sequence stood at 31 and Galera's at 91, and 15 numbers were issued twice after the switch.

**Causes.**

1. MariaDB logs a refill of the cache when its statement or transaction ends, so refills can be out of order. Its own appliers treat them like `SETVAL`; the follower overwrote the state.
2. Galera never replicates the refill of a transaction that is rolled back. That node still issues the values, and only its own row shows them.
3. On the way back, MariaDB likewise treats BlipDB's row events like `SETVAL`, and so silently ignored an `UPDATE` that restarted a sequence or changed its options.

**Fix.**

1. `RowEventTarget` skips a state with equal options and an earlier position (by cycle, then in the direction of the increment). MariaDB marks an `INSERT` into a sequence as DDL in its GTID event, and that is still applied exactly. `ALTER SEQUENCE` stops replication, as before.
2. The switch has a new step, `migrate sequences`, which applies each node's state with `SETVAL`.
3. Such an `UPDATE` gets 1235 while the log is on in the `MARIADB` dialect.

**Rejected for the second cause.** No margin is safe, since a node can roll back any number of refills. `migrate verify` runs while writers are active, when a node is rightly ahead of the log; and even at rest
each node rounds a state to its own offset (23 on one node for a logged 22). `SETVAL` on every Galera node does publish its state, but leaves the other nodes' rounded states ahead of the cluster's, which the way back could repeat.

`AUTO_INCREMENT` does not have the problem: an id is only stored in a row of its own table, and the follower raises the counter for every logged row.

**Tests.** `GaleraMigrationTest.sequencesContinueAfterTheValuesOfEveryGaleraNode`, `MigrationExactnessTest.followerSkipsOnlyOutdatedRefillsOfSequences`, `BinaryLogTest.sequenceChangeThatMariaDbWouldIgnoreIsRefused`.
