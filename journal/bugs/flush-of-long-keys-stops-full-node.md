# A flush of long keys stops a node on a full volume

**Found by** an independent test of [the fix for deletions on a full disk](delete-on-full-disk-stops-cluster.md).

**Symptom.** With an index of 500-byte keys, a node exits with `No space left on device` in `staging/flush.sst`, and again at its next start:

- Three full volumes of 450 MiB, six deleting sessions, and pauses of 7 s. In one of two runs a member exited after its pause, and the other two went on.
- One node on 500 MiB that another program had filled. It started, and exited during the first `DELETE`. Before that fix it exited during the fourth.
  Without the index, all rows were deleted.

**Causes.** Each showed once the previous one was gone.

1. Each flush wrote the whole recovery point, with the conflict window of up to 32 MiB, whether it fitted or not. A member that catches up flushes several times in a row.
2. Below 1 GiB, the ballast was smaller than one recovery point, so no compaction fitted after its deletion.
3. RocksDB started a compaction while it opened the store, before the first measurement, and that got `ENOSPC`.

**Fix.**

1. From cluster version 4, `RecoveryRecord` splits the state into content-defined chunks, and writes only those that the previous record lacks. Slots are reused, so no tombstones accumulate.
2. The ballast grows by three recovery points, up to 128 MiB and half of the headroom.
3. The store opens with compactions disabled. `SpaceGovernor` enables them after it has decided whether to suspend them.

**Tests.** `ExhaustedVolumeTest`, `RecoveryRecordTest` and `BallastFileTest`. The case of a pause depends on timing, and has no test.

**Cost.** The record has format version 2, which release 0.2.0 refuses. Each flush computes the SHA-256 of the state; speed was not measured.
With keys of 1,000 bytes, the ballast of a 512 MiB volume took 101 MiB instead of 16. From 4 GiB it is unchanged.
The three volumes of 450 MiB took about 130,000 rows instead of 164,000. With pauses of 7 s, no member exited in two runs, but 6 and 12 deletions got 1047.
One run before the fix had no 1047. In a later run with 1047, [the paused member had missed more than the log retains](blip-outlasts-log-retention.md).

**Open.** If the headroom never let the ballast grow, the node stays up, but `DELETE` got 1114 after 1,000 rows: the compaction must copy the window, which
does not fit. That is `small_ballast_limits_deletions`. Before cluster version 4, each flush still writes the whole window.
