# A global sql_select_limit truncates the copy

**Found by** an independent test (`copy_truncates_tables_at_select_limit`).

**Symptom.** A third of the rows was missing, and `migrate verify` agreed.

**Cause.** The reader ran `SET sql_select_limit = DEFAULT`, which selects the global value. `verify` counted the rows that the same query returned.

**Fix.** `SessionVariables` gives every session explicit values for all variables that limit or change a result or a definition. `verify` takes `COUNT(*)` on each server, and reports a table of which it has read another number of rows.

**Tests.** `MigrationExactnessTest.corpusGivesTheResultsOfTheSourceUnderUnusualSettings`, which runs every scenario under such global values on both servers.
