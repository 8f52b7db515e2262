# The follower dropped a table check of an earlier release

**Found by** an independent test of [the fix for dropped checks](follower-keeps-dropped-check.md), which caused it.

**Symptom.** Release 0.2.0 follows `CREATE TABLE sale (price INT, CHECK (price > 0))`. After the upgrade, a followed `MODIFY price BIGINT` silently dropped the check. MariaDB refused a price of 0, and the cluster stored it.

**Cause.** A missing `CheckConstraint.explicitlyNamed` was read as false, so the check counted as the column's.

**Fix.** The missing field is null, and such a check stops replication at the `MODIFY`, unless it is that of a JSON column.

**Test.** `ImpliedActionsTest`.

**Cost.** None is known. Speed was not measured separately; see [the cost of all fixes](../cost-of-fixes.md).
