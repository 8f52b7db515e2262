# An upgrade changes a check of JSON text (open)

**Found by** the author of [the fix for generated columns](upgrade-changes-generated-time.md). An independent test confirmed it on a real node.

**Symptom.** Release 0.2.0 accepts `'ann'` and `{"name": "ANN"}` under `CHECK (details->>'$.name' <> name)`. After the upgrade, an update of another column of
that row gets 3819, and so does a table copy.

**Cause.** [JSON text now yields to a column's collation](json-text-compares-case-sensitively.md), as in MySQL, also in existing checks.

**Open.** No fix was tried. Like a generated column, a check needs to record its rules.

**Test.** `UpgradeKnownIssuesTest.checkOfAnEarlierDefinitionComparesJsonTextExactly`, an expected failure.

## Closed

No statement has the rules of an earlier release any more. The [table migration](../table-migration.md) reports the stored values that disagree, and `OutdatedValuesTest` repairs them in backups of each release.
