# The stored text of a DOUBLE differs after release 0.1.0 (open)

**Found by** an independent test of generated columns after an upgrade.

**Symptom.** Release 0.1.0 stores `1.50` in a text column that is generated from a `DOUBLE(8,2)`. Release 0.2.0 and later store `1.5`,
so a unique key admits the same number again, and a child with the same expression gets 1452.

**Cause.** The conversion changed, but stored columns keep their values, and no rule of release 0.1.0 is kept for it.

**Open.** No fix of the duplicate was tried. A table that release 0.2.0 has written may already hold both texts, so neither conversion agrees with all its rows.
An update of another column now [keeps the text](stored-upper-value-is-outdated.md), and so the row's children.

**Test.** `UpgradeKnownIssuesTest.storedTextOfAnEarlierDefinitionKeepsTheScaleOfItsDouble`.

## Closed

No statement has the rules of an earlier release any more. The [table migration](../table-migration.md) reports the stored values that disagree, and `OutdatedValuesTest` repairs them in backups of each release.
