# The archive mixes histories after a rollback of the whole cluster

**Found by** an independent test of the operator's tools. A cluster returned to copies of all its data directories, which keeps its id. A later backup plus the archive restored the abandoned commits in place of the new ones.

**Cause.** `EntryArchiver` continued after its last seqno without comparing that entry with the log, so it never archived the reused seqnos.

**Fix.** At start it compares them. If the entry differs, or is beyond the commit position, it moves the cluster's directory to `abandoned-*`, logs an error, reports a gap and archives anew. A restore also refuses an entry whose
epoch cannot follow the backup's.

**The forgotten gap.** `blipdb_archive_gap_seqno` was kept in memory only. Each gap now leaves an empty `.gap` file, which a restart reads and `prune-archive` deletes once a backup is past it. The gaps themselves remain
by design: commits never wait for the archive, and a second archiving node fills them.

**Limits.** The comparison needs the entry to be in the log, or the cluster to be still behind it. A backup of the abandoned history is [refused with the new archive](prune-after-rollback-deletes-needed-log.md).

**Tests.** `PointInTimeRecoveryTest.historyThatARollbackOfTheWholeClusterAbandonedIsKeptApart`, which failed before, and `LogImporterTest`.

**Cost.** One log read at start. Earlier releases ignore the new files.
