# A dropped table under a snapshot stopped updates

**Found by** an independent test of [an earlier fix](bug-dropped-table-compaction-exhausts-volume.md), which introduced it before any release.

**Symptom.** 460 MB were dropped with 317 MiB free. After 16 s of updates to a table of 8 MB, writes got 1114 until an earlier transaction ended.

**Cause.** Automatic compactions are off while a snapshot keeps a dropped table that cannot be copied, so overwritten values accumulated in level 0.

**Fix.** Meanwhile `Level0Compactor` merges the files of level 0 into one, which leaves the lower levels alone.
A first version waited until level 0 had doubled. The headroom ended before that, and writes stayed refused.

**Test.** `DroppedTableSpaceTest.smallTableIsUpdatedWhileASnapshotKeepsALargeDroppedOne`. It allows no 1114 in 4 GiB of updates.
Since the throttle admits 8 MiB/s, it took 11 minutes on busy cores.

**Cost.** With little headroom, level 0 is rewritten after almost every flush. With 125 MiB of headroom and a table of 32 MB, 3 of 800 updates of 1 MB got 1114,
and the next one succeeded a second later. With rows of 1 MiB none did (one run each).

**Open.** An independent test of this fix found `dropped_table_under_snapshot_refuses_writes`. The reserve still includes a compaction of level 0 and the base level, and
neither can shrink, so new rows count twice. On a volume of 1 GiB, 95 MiB fitted after a `DROP` of 448 MiB, and all 176 MiB without it. With less headroom, updates of a small
table with long keys got 1114 for the whole minute of the snapshot; without the `DROP`, 6% did. No fix was tried.
`DroppedTableSpaceTest.dropUnderASnapshotDoesNotReduceTheSpaceForNewRows` is expected to fail.
