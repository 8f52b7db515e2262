# Copied views and programs lose their collation

**Found by** an independent test (`copy_drops_collation_of_views_and_programs`).

**Symptom.** After the copy, they compared text in the collation of the command's connection.

**Cause.** Only `sql_mode` was kept of the settings that `SHOW CREATE` prints.

**Fix.** `Definition` uses the follower's `DefinitionSettings` and `SourceDialect`, and gives the database the program's collation while it creates the program. `migrate check` creates definitions with the same code.

**Tests.** `MigrationExactnessTest.corpusGivesTheResultsOfTheSourceUnderUnusualSettings`, which includes the follower's corpus.
