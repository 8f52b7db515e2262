# The copy hides a missing definer

**Found by** an independent test (`copy_hides_missing_definer`).

**Symptom.** With `--target-user`, a trigger of `root@localhost` loaded without a finding, and each `INSERT` failed after the switch.

**Cause.** The copy did not read the notes of `CREATE`, the check dropped note 1449, and `CREATE VIEW` did not give it.

**Fix.** `CREATE VIEW` gives the note, as in MySQL. Both commands report it unless the object runs as its invoker. The check creates the accounts first.

**Tests.** `MigrationExactnessTest.corpusGivesTheResultsOfTheSourceUnderUnusualSettings`, scenarios "a definer that the cluster lacks" and "a definer that is never used"; `MigrationExactnessTest.checkReadsEveryTypeAndNamesWhatWouldDiffer`.
