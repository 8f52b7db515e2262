# The copy resets a sequence that has cycled

**Found by** an independent test (`copy_resets_cycled_sequence`).

**Symptom.** A sequence whose next value was below its start issued its first values again.

**Cause.** `SETVAL` ignores a position before the current one, and the cycle count was not passed.

**Fix.** `SchemaLoader` writes the next value and the cycle count with `UPDATE`.

**Tests.** `MigrationExactnessTest.corpusGivesTheResultsOfTheSourceUnderUnusualSettings`, scenario "sequences that have cycled or restarted".
