# A replicated change of a collation recomputed a stored column on one side

**Found by** an independent test of replication.

**Symptom.** With `d INT AS (a = 'A') STORED`, `MODIFY a ... COLLATE utf8mb4_bin` made `d` 0 here. MySQL and MariaDB kept 1, as source and as replica.

**Cause.** They change a collation without a copy if the bytes stay and no index needs one, and then keep the outdated value.

**Fix.** `ReplicatedExpressions` refuses the statement if a stored column that reads the changed one may use its collation.

**Rejected.** Keeping the value here: it contradicts its expression, and the other side computes it again whenever another clause or an index makes it copy.

**Tests.** `SourceDialectTest`: the cases on the collation of an operand. `ReplicaEqualityTest`.

**Cost.** It also refuses where no value would change. Dropping and adding the stored column in the same statement is accepted.
