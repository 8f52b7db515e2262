# A flush of long keys stops a node on a full volume (open)

**Found by** an independent test of [the fix for deletions on a full disk](bug-delete-on-full-disk-stops-cluster.md).

**Symptom.** With an index of 500-byte keys, a node exits with `No space left on device` in `staging/flush.sst`, and again at its next start:

- Three full volumes of 450 MiB, six deleting sessions, and pauses of 7 s. In one of two runs a member exited after its pause, and the other two went on.
- One node on 500 MiB that another program had filled. It started, and exited during the first `DELETE`. Before that fix it exited during the fourth.
  Without the index, all rows were deleted.

**Cause.** Each flush writes a recovery point, which holds the conflict window of up to 32 MiB, whether it fits or not. It waits for a running compaction,
but not for a suspended one. A member that catches up flushes several times in a row. Below 1 GiB, the ballast can be smaller than one recovery point.

**Open.** No fix was tried. A flush could write only the part of the window that is new.

**Test.** `ExhaustedVolumeTest.longKeysAreDeletedAfterAStartOnAnExhaustedVolume`. The case of a pause depends on timing, and has no test.
