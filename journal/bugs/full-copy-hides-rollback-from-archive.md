# A full copy hides a rollback from the archive

**Found by** an independent test (`full_copy_hides_rollback_from_archive`). The new history was appended to the old one, and a restore gave the abandoned history's sale.

**Cause.** If the local log began after the archive's last entry, any equal or higher epoch passed as the same history. Only the member's own files were compared.

**Fix.** The last entry of every member's files is compared, with another member's log if need be. If no log has the node's own last entry and its epoch has ended, the node reports a gap. The logs keep the last archived entry, so that an ordinary restart does not.

**Test.** `PointInTimeRecoveryTest.archiverThatTakesAFullCopyAfterARollbackAbandonsItsArchive` and `HistoryVerifierTest.lastEntryThatNoLogHoldsIsAGapUnlessItsEpochContinues`.

**Cost.** A start reads one file for each archiving member, and a log may keep one more segment.
