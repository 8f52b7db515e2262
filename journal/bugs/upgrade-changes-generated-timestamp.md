# An upgrade changes a generated timestamp

**Found by** an independent test of the operator's tools.

**Symptom.** In the zone Europe/Berlin, release 0.2.0 stores 00:30 UTC for a unique `TIMESTAMP AS (label)` over `2024-10-27 02:30:00+01:00`, and this release 01:30 UTC.
After the upgrade, a second row with that text is accepted. Without an upgrade, either release gives 1062.

**Cause.** [The fix for the repeated hour](timestamp-shifts-in-repeated-hour.md), in `LocalTimes.toInstant`, also applies to existing definitions.

**Fix.** A column [from before cluster version 4](upgrade-changes-generated-time.md) keeps taking the first occurrence.

**Test.** `GeneratedTextTest.onlyAnEarlierColumnIgnoresTheOffsetOfARepeatedTime`.

**Cost.** None beyond that of the column's version.
