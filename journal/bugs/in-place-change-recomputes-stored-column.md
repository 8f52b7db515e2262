# A change that MySQL makes in place recomputes a stored column

**Found by** an independent test of [the fix for stored values](table-copy-keeps-stored-value-that-mysql-recomputes.md), before its release.

**Symptom.** A session at +09:00 changed `DOUBLE(10, 2)` to `DOUBLE`. A stored `DATE(sold_at)` moved to the next day, and a MySQL 8.4 replica kept it. The same happened
for `ZEROFILL` on a `DECIMAL`, the letter case of an `ENUM` or `SET` member, and `utf8mb3` to a slightly shorter `utf8mb4` `VARCHAR`.

**Cause.** That fix assumed that MySQL copies a table whenever BlipDB converts a column.

**Fix.** `InPlaceChanges` exempts those changes, so they keep stored values as before. No cost is known.

**Test.** `DefinitionLockComparisonTest.storedColumnIsComputedOnlyIfMySqlCopiesTheTable`.
