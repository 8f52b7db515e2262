# A restore checks its target after the download

**Found by** an independent test (`restore_checks_target_after_download`). A misspelled archive or a time outside it was refused only after all chunks had been fetched. The same test showed that a 409 for the conditional write ended `backup create`.

**Cause.** The checks took their position from the downloaded directory, although the manifest has it. The SDK does not retry a 409.

**Fix.** The archive is checked and its entries are imported before the download, so a gap is found early too. A 409 is retried.

**Test.** `S3BackupTest.archiveInS3RestoresToATimeAfterAnOutageACrashAndPruning` and `S3ObjectStoreTest.conditionalWriteThatConflictsIsRepeated`.
