# A missing table of performance_schema got error 1100

**Found by** an independent test of the fixes of sessions. No release had the bug.

**Symptom.** Under `LOCK TABLES`, a query of a table that `performance_schema` lacks got 1100. MySQL 8.4 gives 1146.

**Cause.** The [check of missing tables against the locked names](lock-tables-accepts-refused-statement.md) also covered the databases whose tables need no lock.

**Fix.** It skips `performance_schema` and `information_schema`.

**Test.** `DefinitionLockComparisonTest.lockTablesRefusesWhatMySqlRefuses`.

**Cost.** None.
