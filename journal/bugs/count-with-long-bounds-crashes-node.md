# Counts with long bounds exhausted the heap

**Found by** an independent test, `count_with_long_bounds_crashes_node`.

**Symptom.** About 180 `COUNT(*)` queries with bounds of 2 MB ended a node with a heap of 512 MiB.

**Cause.** `RangeCountCache` limited the number of its ranges, but not their bytes.

**Fix.** A range weighs one entry more for each KiB of its bounds, so the cache holds at most 256 KiB of them.

**Test.** `RangeCountCacheTest`.

**Cost.** None for bounds below 1 KiB.
