# DDL ignores lock_wait_timeout for row locks

**Found by** the author of [the fix of killed DDL](killed-drop-table-commits.md).

**Symptom.** With `lock_wait_timeout = 1`, `DROP TABLE` waits for a transaction that has locked a row, and then succeeds. MySQL 8.4 gives 1205.

**Cause.** `CatalogTransactions` does not get the session's timeout, and uses the default of 50 s.

**Fix.** An edit waits for the session's `lock_wait_timeout`. It blocks other DDL meanwhile, so after 50 s it continues in attempts of 1 s. The publication and
cancellation of a pending change have no timeout, as before. The commit of `CREATE TABLE ... SELECT` still waits at most 50 s, since another attempt would repeat its query.

**Cost.** With the default timeout, DDL no longer fails after 50 s, as in MySQL.

**Tests.** `DefinitionLockComparisonTest.dropOfATableWithALockedRowTimesOut` and `DefinitionLockTest.dropWaitsForARowLockBeyondItsFirstAttempt`.
