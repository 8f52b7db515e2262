# Two members abandon two histories

**Found by** an independent test (`two_members_abandon_two_histories`). After a rollback the slower member abandoned the faster one's new archive in S3, which that one kept reporting as archived.

**Cause.** The history to abandon was found by counting the markers again, and an open file never checked its history. A directory had the first mistake too.

**Fix.** `ArchiveHistory` fixes the number when the archive is read. A directory gets a target name that all members compute alike, so a second rename fails. Each sync checks that the history is current.

**Test.** `HistoryVerifierTest.slowerMemberKeepsTheHistoryThatTheFasterOneHasStarted`.

**Cost.** One more GET for each upload, and three requests fewer for each new file.
