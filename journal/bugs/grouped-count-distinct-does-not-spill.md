# COUNT(DISTINCT) of many groups did not spill

**Found by** an independent test of queries.

**Symptom.** 400,000 visitors in 100 days gave 1038 with a 300 MiB heap.

**Cause.** A group spilled only once it held 2 MiB by itself.

**Fix.** `HashAggregation` suspends a group that grows while memory is scarce. Its further rows wait on disk, and the groups are resumed one at a time. That also bounds `SUM(DISTINCT)`, `GROUP_CONCAT` and the JSON aggregates by their largest group.

**Rejected.** A spill file for each group: each needs buffers of its own.

**Tests.** `QueryMemoryTest.distinctCountOfManyGroupsSpills`, and a case of `SpillTest`.

**Cost.** Whole input rows are spilled, not only the counted values. Not measured.
