# A dropped table under a snapshot stopped updates

**Found by** an independent test of [an earlier fix](dropped-table-compaction-exhausts-volume.md), which introduced it before any release, as `dropped_table_under_snapshot_stops_updates`.

**Symptom.** 460 MB were dropped with 317 MiB free. After 16 s of updates to a table of 8 MB, writes got 1114 until an earlier transaction ended.

**Cause.** Automatic compactions are off while a snapshot keeps a dropped table that cannot be copied, so overwritten values accumulated in level 0.

**Tried and undone.** 162a0a1e merged the files of level 0 into one meanwhile. Updates then resumed by themselves, but 3 of 800 still got 1114,
and the test passed in one run and failed in another.

**Related.** An independent test of that attempt found `dropped_table_under_snapshot_refuses_writes`. The reserve still includes a compaction of level 0 and the base level, and
neither can shrink, so new rows count twice. On a volume of 1 GiB, 95 MiB fitted after a `DROP` of 448 MiB, and all 176 MiB without it. With less headroom, updates of a small
table with long keys got 1114 for the whole minute of the snapshot; without the `DROP`, 6% did.

**Fix.** The write waits, and its origin reports how much space it needs. A member that has less releases the snapshots of sessions that precede a flush with deletions or overwrites (`SnapshotExpiry`, `ReplacementTracker`).
The transaction keeps its seqno, writes and locks, and a read is a conflict, so the ordinary replay continues it or gives 1213. A statement that stays on a worker is interrupted with 1213.
Only sessions are visited, so backups, donors, schema changes and the binary log are not affected; writes wait for those for 15 s, and then get 1114 at once.

**Test.** Both cases of `DroppedTableSpaceTest` were expected failures. `SnapshotExpiryTest` and `ReplacementTrackerTest` are new.

On three real nodes with 600 MB each, nine sessions held snapshots across the `TRUNCATE` of 400 MB. 200 MB of inserts had no error, and the slowest took 6.3 s. The idle, routed, writing and `READ COMMITTED` transactions
continued and committed. One with a changed result, one `WITH CONSISTENT SNAPSHOT`, a `SLEEP` and a stalled result got 1213. A snapshot that kept nothing outlasted error 1114.

**Cost.** A read-only transaction, such as a dump, can get 1213 when the alternative is 1114 for all writes. A flush makes one point read for each MiB, until it has found an overwrite.
