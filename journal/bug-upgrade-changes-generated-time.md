# An upgrade changes a generated time (open)

**Found by** an independent test of [the same fix for text](bug-upgrade-changes-generated-text.md).

**Symptom.** Release 0.2.0 computes `00:00:01` for a unique `TIME AS (code)` over the `BIT` value 49, and this release `00:00:49`. After the upgrade, a second row with that code is
accepted, and an update of another column changes the time. Stored and virtual columns both do so.

**Cause.** [The conversion of a BIT by its number](bug-alter-table-leads.md) also applies to existing definitions.

**Open.** No fix was tried. It needs a version in each column's definition. The conversion stays, because it gives MySQL's value in `ALTER TABLE`, in writes and in new definitions.

**Test.** `UpgradeKnownIssuesTest.generatedTimeOfAnEarlierDefinitionKeepsItsValue`.
