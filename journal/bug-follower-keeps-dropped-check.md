# The follower keeps a check that MariaDB has dropped

**Found by** an independent test of the migration from Galera.

**Symptom.** After `MODIFY price INT CHECK (price >= 0)` of a column with `CHECK (price > 0)`, the source accepts a price of 0 and the follower gives 3819. The same follows `DROP CONSTRAINT IF EXISTS CONSTRAINT_1` of an unnamed check that was created while following. Without `IF EXISTS`, replication stops.

**Cause.** In MariaDB a column's check is part of its definition, but `JsonChecks.addActions` drops only the JSON check of a modified column. Unnamed checks get MySQL's names, such as `sale_chk_1`.

**Fix.** `ImpliedActions` replaces `JsonChecks`. It names table checks as MariaDB does, so a check without an explicit name is a column's, and is dropped when the column is redefined.
`CheckConstraint.explicitlyNamed` protects a table check that is really called `sale_chk_1`. A followed `CREATE TABLE ... LIKE` keeps explicit names.

**Cost.** One optional catalog field. Checks that earlier releases stored lack it, so `MODIFY` [keeps them](bug-follower-drops-check-of-earlier-release.md), except for a JSON column's.

**Open** for those checks, and for two names that differ from MariaDB's: `ImpliedActions` counts the check of a column that the same statement drops, and `RENAME TABLE` changes an explicit name like `sale_chk_1`.

**Tests.** `MariaDbFollowerTest.droppedCheckRefusesNoRow` and `tableChecksFollowAChangedColumn`; for the open names, `droppedCheckWithAGeneratedNameRefusesNoRow`.
