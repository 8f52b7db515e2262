# A stored column keeps a result of the old UPPER

**Found by** an independent test of the upgrade. **Open**; no fix was tried.

**Symptom.** Release 0.1.0 stored a unique digest of `UPPER('ა')`. After the upgrade and the migration, a second row with that name was accepted, and an update of another column of the first row got 1451. Both showed on a real node; with the name `a`, neither did.

**Cause.** The migration [keeps stored values](bug-migration-orphans-children-of-generated-key.md), but each later write computes them by MySQL's rules.

**Test.** `UpgradeKnownIssuesTest.uniqueStoredColumnRefusesADuplicateAfterTheMigration` and `parentWithAStoredKeyIsUpdatedAfterTheMigration`.
