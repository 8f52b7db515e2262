# Prepared DDL is logged with the sql_mode of its execution

**Found by** an independent test of the fixes for dumps, transactions and replicas. Still open.

**Symptom.** If `ANSI_QUOTES` or `NO_BACKSLASH_ESCAPES` changes between preparing and executing DDL, a replica stops, or silently stores another default.

**Cause.** `DefinitionContext.applyEdit` logs the prepared text with the current `sql_mode`.

**Test.** The cases of `prepared_ddl_logs_other_sql_mode` in `ReplicationKnownIssuesTest`, which are expected to fail.
