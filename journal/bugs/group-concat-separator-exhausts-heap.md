# The separator of GROUP_CONCAT exhausted the heap

**Found by** an independent test, `group_concat_separator_exhausts_heap`.

**Symptom.** 100,000 rows with a separator of 10 kB ended the node, for a result of 1,024 bytes.

**Cause.** All items were joined, uncharged, before the result was cut.

**Fix.** Only the items within `group_concat_max_len` are joined, and their length is charged first. The sort reports its comparisons.

**Test.** `StatementCostTest.smallResultsNeedLittleMemory`.

**Cost.** Not measured.
