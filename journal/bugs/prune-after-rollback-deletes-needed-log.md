# Pruning by a backup from before a rollback deleted what later backups need

**Found by** an independent test of the operator's tools.

**Symptom.** All nodes returned to earlier copies of their disks. `prune-archive` with the oldest backup, which preceded that rollback, then deleted entries that a later backup needed for a point-in-time restore.
By the code, a restore also accepted that backup with the new archive if both histories had the same epoch at its seqno.

**Cause.** The cluster reuses its id, seqnos and epochs after such a rollback, so the older backup had the higher seqno. Nothing in a backup identified its history.

**Fix.** A backup has the SHA-256 of the log entry at its resume point. Both commands compare it with the archive's entry, and refuse a backup whose entry is only in an `abandoned-*` archive.
A backup without the digest is refused if an abandoned history differs from the current one at its seqno and has its epoch. Comparing creation times was rejected, because clocks jump.

**Test.** `PointInTimeRecoveryTest.historyThatARollbackOfTheWholeClusterAbandonedIsKeptApart`, whose first pruning succeeded before.

**Cost.** One more file in a backup, which earlier releases ignore. Both commands read up to one archive file per member and history.
