# A follower keeps rows that ALTER IGNORE has deleted

**Found by** an independent test of the follower's fixes.

**Symptom.** MariaDB deleted a row in `ALTER IGNORE TABLE ... ADD CHECK (JSON_VALUE(details, '$.paid') = 'true')`. The follower kept it and continued. A unique key on a virtual column had the same effect.

**Cause.** The follower removes `IGNORE` and relies on the same rows failing here, but the expression has another value.

**Fix.** `DefinitionCheck` stops before an `ALTER IGNORE` of a table with rows that evaluates a check or a virtual column.

**Cost.** It also stops if the source has deleted no row.

**Test.** `MariaDbFollowerTest.alterationThatHasDeletedRowsByAnExpressionStopsReplication`.
