# A functional index misses rows of a migrated JSON column

**Found by** an independent test of the follower's fixes.

**Symptom.** `WHERE JSON_DEPTH(JSON_ARRAY(details)) = 3` found a row only with `IGNORE INDEX`.

**Cause.** Since the fix for [migrated JSON columns](migrated-json-nests-as-string.md), a query nests the column as a document, but an index as a string.

**Fix.** `IndexedExpressions` matches no expression that nests such a column.

**Cost.** Such a condition uses no functional index.

**Test.** `MariaDbFollowerTest.functionalIndexThatNestsJsonAsAStringHidesNoRow`.

**Replaced.** Such an index is now [refused](migrated-json-nests-as-string.md), and one of an earlier release is not used: `JsonTextMigrationTest`.
