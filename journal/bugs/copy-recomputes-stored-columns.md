# The copy changes stored generated columns without a finding

**Found by** an independent test (`copy_recomputes_stored_columns`).

**Symptom.** `DATE(sold_at)` had another day on the cluster, and the exit code was 0.

**Cause.** The cluster computes the column again, in UTC and by MySQL's rules, and nothing compared the result.

**Fix.** The copy ends with the comparison of `verify`, against its own snapshot. A table that differs is a finding with its columns. No SQL statement can store the source's value in a generated column.

**Tests.** `MigrationExactnessTest.corpusGivesTheResultsOfTheSourceUnderUnusualSettings`, scenario "a stored column that depends on the writer's time zone".
