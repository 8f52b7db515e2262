# A volume that is mounted after the start leaves an unreported gap

**Found by** an independent test (`late_archive_mount_leaves_unreported_gap`). The node reported seqno 101 as archived and no gap, but the volume ended at 44.

**Cause.** The archiver read the archive once. A sync tested only that a file of its name existed, and a retry continued at the remembered seqno.

**Fix.** A writer keeps the device and inode of its file and directory. When either changes, or in S3 the header or the history, the node reads the archive again and continues where it ends. If the logs have discarded the difference, it reports a gap. An empty mount point still counts as a new archive, since a replaced volume looks the same.

**Test.** `PointInTimeRecoveryTest.volumeThatIsMountedAfterTheStartGetsTheEntriesThatItLacks`.
