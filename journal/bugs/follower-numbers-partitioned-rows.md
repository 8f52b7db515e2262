# The follower numbered the rows of a partitioned table differently

**Found by** an independent test of [the fix for row numbers](follower-numbers-rows-differently.md).

**Symptom.** After `ADD id INT AUTO_INCREMENT` on a table with two hash partitions, the source had the ids 2, 1, 3 and the follower 1, 2, 3.

**Cause.** The source reads partition by partition. The catalog had no trace of `HASH` and `KEY` partitions, and the check ignored the others.

**Fix.** `DeclaredStorage` records any partitioning, and replication stops before such a statement. A table without a primary key keeps the order of its former
partitions or engine, so it does not count as ordered again after their removal.

**Tests.** `SourceDialectTest`: the cases on partitions.

**Cost.** It also stops where the order of the partitions happens to be that of the primary key. Speed was not measured.
