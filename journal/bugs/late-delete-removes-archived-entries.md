# A delayed DELETE removes archived entries

**Found by** an independent test (`late_delete_removes_archived_entries`). An upload was stored but answered with 500. A delayed attempt of the following DELETE removed the repeated upload.

**Cause.** Creating a file deleted its versions, and then wrote the same key again.

**Fix.** Creating a file deletes nothing: versions of one name are prefixes of each other, and one is deleted only after a longer one is stored. A reader uses a shorter version if the longest is damaged.

**Test.** `ObjectArchiveTest.delayedDeletionDoesNotRemoveAFileThatWasWrittenAgain`.
