# The compaction of a dropped table exhausts a volume that has headroom

**Found by** following a lead of [an earlier fix](dropped-table-space-is-not-freed.md). A table of 512 rows of 1 MiB was dropped on a 1 GiB volume with 297 MiB free, while an earlier transaction was open.
Free space fell to 0, and the node gave up its ballast.

**Cause.** RocksDB compacts a range tombstone in one job, which under a snapshot copies the whole table, and it looks for an abort only every 1,024 records. Such jobs were held back only on a full volume.

**Fix.** Each flush measures the table files in its deleted ranges. While snapshots keep more of those than fits above the level at which a compaction is aborted, automatic compactions are off.
A smaller table, as in a `TRUNCATE` during a dump, changes nothing.

**Test.** `DroppedTableSpaceTest.tableThatIsLargerThanTheFreeSpaceIsNotCopiedForASnapshot` saw 0 bytes free before.

**Cost.** Until the earlier transactions end, that node compacts nothing, so its reads slow down and its headroom shrinks under writes. Before, the job ran and was aborted.

That cost [stopped updates](dropped-table-under-snapshot-stops-updates.md), which was fixed later.
