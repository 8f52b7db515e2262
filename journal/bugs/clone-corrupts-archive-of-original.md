# A copy of a cluster takes over its original's archive

**Found by** an independent test (`clone_corrupts_archive_of_original`). A restore of the original's backup succeeded with 125 rows of the copy and none of its own.

**Cause.** The copy has the original's ids, found the archive ahead of its log, and abandoned it as after a rollback. Both then wrote to the new directory.

**Fix.** A node [observes the time marks](../archive-ownership.md) before it continues or abandons an archive, and writes nothing if they grow.

**Test.** `HistoryVerifierTest.copyOfARunningClusterLeavesItsArchiveEvenIfThatLaterPauses`.

**Cost.** After a start, archiving resumes 1 s later, or 3 s in S3. After a rollback it is 3 s and 9 s.
