# An earlier functional index finds other rows than a scan

**Found by** an independent test of the fixes of queries.

**Symptom.** After an upgrade from 0.2.0, `DATE(sold_at) IS NULL` finds the text `'2026-01-02 03:04:05+01'` in a scan, but not through an index on `DATE(sold_at)`.

**Cause.** The index keeps the conversions of release 0.2.0, and queries have those of [the fix of suffixes](datetime-suffix-is-dropped.md).
`OutdatedValues.mayDifferFromQuery` detected only conversions that are chosen during binding. That fix stays, because the earlier bug affected every table.

**Fix.** Queries do not use such an index if its expression has both a text or JSON column and a temporal function, cast, literal or column. A unique index is still enforced.
A collation migration at cluster version 4 recomputes it by the current rules, and so makes it usable again, as `ReleasedDataTest` requires.

**Tests.** `UpgradeKnownIssuesTest.earlierFunctionalIndexFindsTheRowsOfAScan` and `UpgradeGuardTest.functionalIndexOfVersion3FindsTheRowsOfAScan`.

**Cost.** Those queries scan the table, and lock accordingly, until the index is dropped and added again. Speed was not measured.
