# A dropped table under a snapshot stops updates (open)

**Found by** an independent test of [an earlier fix](dropped-table-compaction-exhausts-volume.md), which introduced it before any release.

**Symptom.** 460 MB were dropped with 317 MiB free. After 16 s of updates to a table of 8 MB, writes got 1114 until an earlier transaction ended.

**Cause.** Automatic compactions are off while a snapshot keeps a dropped table that cannot be copied, so overwritten values accumulated in level 0.

**Tried and undone.** 162a0a1e merged the files of level 0 into one meanwhile. Updates then resumed by themselves, but 3 of 800 still got 1114,
and the test passed in one run and failed in another.

**Test.** `DroppedTableSpaceTest.smallTableIsUpdatedWhileASnapshotKeepsALargeDroppedOne`, which is expected to fail.

**Related.** An independent test of that attempt found `dropped_table_under_snapshot_refuses_writes`. The reserve still includes a compaction of level 0 and the base level, and
neither can shrink, so new rows count twice. On a volume of 1 GiB, 95 MiB fitted after a `DROP` of 448 MiB, and all 176 MiB without it. With less headroom, updates of a small
table with long keys got 1114 for the whole minute of the snapshot; without the `DROP`, 6% did. No fix was tried.
`DroppedTableSpaceTest.dropUnderASnapshotDoesNotReduceTheSpaceForNewRows` is expected to fail.
