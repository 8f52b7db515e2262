# The check misses MariaDB's functions in stored programs

**Found by** an independent test (`check_misses_mariadb_functions`).

**Symptom.** A procedure that called `NVL2` passed `migrate check`, and failed with 1305 after the switch.

**Cause.** Only the names on a list of MySQL's functions gave a note. Any other counted as a stored function.

**Fix.** `MissingFunctions` reports each called name that is neither built in nor a stored function of the source, in the check and in the copy.

**Tests.** `MigrationExactnessTest.corpusGivesTheResultsOfTheSourceUnderUnusualSettings`, scenario "functions that BlipDB lacks"; `MigrationExactnessTest.checkReadsEveryTypeAndNamesWhatWouldDiffer`.
