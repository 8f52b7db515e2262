# The copy replaces bytes above 127 in an ascii column

**Found by** an independent test (`copy_replaces_ascii_bytes`).

**Symptom.** `4DFC` became `4D3F`, and `check`, `copy` and `verify` reported nothing.

**Cause.** All three read text converted to `utf8mb4`, so both sides of each comparison had the `?`.

**Fix.** They compare `MD5` of the stored bytes, which each server computes. BlipDB cannot store such a byte, so the column is a finding.

**Tests.** `MigrationExactnessTest.corpusGivesTheResultsOfTheSourceUnderUnusualSettings`, scenario "bytes above 127 in an ascii column"; `MigrationExactnessTest.checkReadsEveryTypeAndNamesWhatWouldDiffer`.
