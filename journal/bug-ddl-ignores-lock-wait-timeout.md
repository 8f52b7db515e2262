# DDL ignores lock_wait_timeout for row locks

**Found by** the author of [the fix of killed DDL](bug-killed-drop-table-commits.md). **Open**; no fix was tried.

**Symptom.** With `lock_wait_timeout = 1`, `DROP TABLE` waits for a transaction that has locked a row, and then succeeds. MySQL 8.4 gives 1205.

**Cause.** `CatalogTransactions` does not get the session's timeout, and uses the default of 50 s.

**Test.** `DefinitionKnownIssuesTest.dropOfATableWithALockedRowTimesOut`.
