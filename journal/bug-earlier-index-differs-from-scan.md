# An earlier functional index finds other rows than a scan

**Found by** an independent test of the fixes of queries. **Open.** No fix was tried.

**Symptom.** After an upgrade from 0.2.0, `DATE(sold_at) IS NULL` finds the text `'2026-01-02 03:04:05+01'` in a scan, but not through an index on `DATE(sold_at)`.

**Cause.** The index keeps the conversions of release 0.2.0, and queries have those of [the fix of suffixes](bug-datetime-suffix-is-dropped.md).
`OutdatedValues.mayDifferFromQuery` detects only conversions that are chosen during binding. That fix stays, because the earlier bug affected every table.

**Tests.** `UpgradeKnownIssuesTest.earlierFunctionalIndexFindsTheRowsOfAScan`.
