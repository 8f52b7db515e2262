# ALL skipped a TIMESTAMP of the repeated hour

**Found by** an independent test of the fixes of queries.

**Symptom.** At `Europe/Berlin`, `'2024-10-27 02:10:00' > ALL (SELECT sold_at ...)` was true although a row displayed 02:20.

**Cause.** The subquery kept only its earliest and latest instants, but such a constant is [compared with local times](timestamp-misses-its-displayed-value.md).

**Fix.** In a zone with offset transitions, a subquery of TIMESTAMP values that is compared with a constant keeps all its rows.

**Test.** `RepeatedHourTest.quantifiedComparisonUsesTheDisplayedTimeOfEachRow`.

**Cost.** Each evaluation can read all those rows. Not measured.
