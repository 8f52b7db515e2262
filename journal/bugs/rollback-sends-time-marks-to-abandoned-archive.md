# Time marks go to the abandoned archive after a rollback

**Found by** an independent test (`rollback_sends_time_marks_to_abandoned_archive`). `--until-time` was refused, because the marks went to the old history in S3 until their file was full.

**Cause.** The thread of the marks opened its file before the other thread had compared the archive with the log.

**Fix.** Both write only to the verified history, and each sync checks it. Up to an hour of marks waits in memory meanwhile.

**Test.** `HistoryVerifierTest.memberWithoutFilesAbandonsThoseOfAnotherAndNoOpenFileAcceptsMore`.
