# The follower keeps a check that MariaDB has dropped

**Found by** an independent test of the migration from Galera. **Open**; no fix was tried.

**Symptom.** After `MODIFY price INT CHECK (price >= 0)` of a column with `CHECK (price > 0)`, the source accepts a price of 0 and the follower gives 3819. The same follows `DROP CONSTRAINT IF EXISTS CONSTRAINT_1` of an unnamed check that was created while following. Without `IF EXISTS`, replication stops.

**Cause.** In MariaDB a column's check is part of its definition, but `JsonChecks.addActions` drops only the JSON check of a modified column. Unnamed checks get MySQL's names, such as `sale_chk_1`.

**Test.** `FollowerKnownIssuesTest.droppedCheckRefusesNoRow`.
