# After a rollback, an archive that starts later refuses a valid backup

**Found by** an independent test of the fixes of the operator's tools (`short_archive_refuses_valid_backup`).

**Symptom.** A backup is taken, one node gets a full copy, and all nodes later return to copies of their disks from after that. A restore of the backup with all three archives fails with "holds another history",
and names the abandoned archive as the backup's own. `prune-archive` fails on that node too. The restore succeeds with only the first node's archive.

**Cause.** The [check of the history](prune-after-rollback-deletes-needed-log.md) refuses a backup whose entry is only in an abandoned archive. A new archive starts where its node's log does, so it can also lack
an entry that both histories share.

**Fix.** Histories that share an entry share all earlier ones. An archive that starts after the backup is accepted if its first entry is also in an archive that has the backup's entry, and one without entries if another
named archive has that entry. If it starts after the rollback's position and overlaps no such archive, nothing shows that the backup precedes that position, so it is still refused.

**Test.** `PointInTimeRecoveryTest.backupOfBothHistoriesIsRestoredWithAnArchiveThatStartsLater` and `ArchiveReaderTest.archiveThatStartsAfterABackupContinuesItIfItSharesAnEntryWithTheAbandonedOne`.
