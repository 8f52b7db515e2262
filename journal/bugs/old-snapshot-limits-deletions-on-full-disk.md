# An old snapshot limited deletions on a full disk

**Found by** the tests of [the fix for deletions on a full disk](delete-on-full-disk-stops-cluster.md), as `old_snapshot_limits_deletions_on_full_disk`. Before that fix, the node exited instead.

**Symptom.** While an earlier transaction was open, deletions on a full disk waited and got 1114. Of eight sessions that deleted with overlapping scans, six got 1205 after 50 s.

**Cause.** The disk had to hold both the rows that the snapshot reads and the record of their deletion. A statement that waited for a lock also kept its snapshot.

**Fix.** A node [releases such snapshots](dropped-table-under-snapshot-stops-updates.md) once a statement waits for its space, also those of waiting statements. That replaced the restart of a waiting deletion every 2 s.
The time in which the member frees space no longer counts toward `innodb_lock_wait_timeout`.

**Test.** `FullVolumeTest.allRowsAreDeletedBesideAnOldTransaction` and `SnapshotExpiryTest`.

**Limit.** One transaction that writes more than a third of the free space still does not fit.
