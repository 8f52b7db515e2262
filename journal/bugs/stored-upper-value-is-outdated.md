# A stored column keeps a result of the old UPPER

**Found by** an independent test of the upgrade. **Partly fixed.**

**Symptom.** Release 0.1.0 stored a unique digest of `UPPER('ა')`. After the upgrade and the migration, a second row with that name was accepted, and an update of another column of the first row got 1451. Both showed on a real node; with the name `a`, neither did.

**Cause.** The migration [keeps stored values](migration-orphans-children-of-generated-key.md), but each later write computes them by MySQL's rules.

**Fix.** An update keeps the value of a stored column from before cluster version 4 if none of its inputs changes, unless it depends on the session.

**Open.** The duplicate. A unique key refuses it only if the old row changes, which an upgrade must not do, or if new rows get the old result.
Then `WHERE digest = UNHEX(MD5(UPPER(?)))` would miss new rows too. Neither was built.

**Test.** `parentWithAStoredKeyIsUpdatedAfterTheMigration` in `UpgradeKnownIssuesTest` and, as an expected failure, `uniqueStoredColumnRefusesADuplicateAfterTheMigration`.

**Cost.** An update of another column no longer replaces an outdated value.

## Closed

No statement has the rules of an earlier release any more. The [table migration](../table-migration.md) reports the stored values that disagree, and `OutdatedValuesTest` repairs them in backups of each release.
