# The follower keeps a check that MariaDB has dropped

**Found by** an independent test of the migration from Galera.

**Symptom.** After `MODIFY price INT CHECK (price >= 0)` of a column with `CHECK (price > 0)`, the source accepts a price of 0 and the follower gives 3819. The same follows `DROP CONSTRAINT IF EXISTS CONSTRAINT_1` of an unnamed check that was created while following. Without `IF EXISTS`, replication stops.

**Cause.** In MariaDB a column's check is part of its definition, but `JsonChecks.addActions` drops only the JSON check of a modified column. Unnamed checks get MySQL's names, such as `sale_chk_1`.

**Fix.** `ImpliedActions` replaces `JsonChecks`. It names table checks as MariaDB does, so a check without an explicit name is a column's, and is dropped when the column is redefined.
`CheckConstraint.explicitlyNamed` protects a table check that is really called `sale_chk_1`. A followed `CREATE TABLE ... LIKE` keeps explicit names, also those that an earlier release stored.
The check of a column that the same statement drops frees its name. `CheckConstraint.originalName` keeps the source's name of a check that `RENAME TABLE` renames here.

**Cost.** Two optional catalog fields. An unnamed check that an earlier release stored [can be the column's or the table's](follower-drops-check-of-earlier-release.md), so `MODIFY` of its column stops replication, unless it is a JSON column's.

**Tests.** `MariaDbFollowerTest.droppedCheckRefusesNoRow`, `droppedCheckWithAGeneratedNameRefusesNoRow` and `tableChecksFollowAChangedColumn`; `ImpliedActionsTest`.
