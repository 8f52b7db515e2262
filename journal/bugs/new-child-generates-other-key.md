# A new child generates another key than its earlier parent (open)

**Found by** an independent test of [the fix of TRUNCATE](truncate-changes-generated-foreign-key.md).

**Symptom.** A parent of release 0.2.0 generates its key `0065` from a `ZEROFILL` column. After the upgrade, its child is replaced with a table from `CREATE TABLE ... LIKE`.
That table's inserts get 1452. A `BIT` column does the same.

**Cause.** A new table gets [the current rules](upgrade-changes-generated-time.md) for its generated columns, whatever rules the parent's have.

**Open.** No fix was tried. Those rules stay, since without them every new column of this kind stores another value than in MySQL.

**Test.** `UpgradeKnownIssuesTest.newChildGeneratesTheKeyOfItsEarlierParent`.

## Closed

No statement has the rules of an earlier release any more. The [table migration](../table-migration.md) reports the stored values that disagree, and `OutdatedValuesTest` repairs them in backups of each release.
