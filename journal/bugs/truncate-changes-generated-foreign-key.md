# TRUNCATE changes a generated foreign key

**Found by** an independent test of [the rules of generated columns](upgrade-changes-generated-time.md), before their release.

**Symptom.** A parent and its child of release 0.2.0 both generate their key `0065` from a `ZEROFILL` column. After the upgrade and a `TRUNCATE` of the child,
it generated `65`, and its inserts got 1452.

**Cause.** `TRUNCATE` builds a new table, whose columns got the current rules.

**Fix.** Declared columns keep their rules through `TRUNCATE`. No cost is known.

**Test.** `GeneratedTextTest.truncatedChildComputesTheKeyOfItsEarlierParent`.
