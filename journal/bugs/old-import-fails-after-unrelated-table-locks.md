# A long import failed after LOCK TABLES on other tables

**Found by** an independent test of [the descriptor fence](old-transaction-passes-descriptor-fence.md), before its release.

**Symptom.** A transaction above 1 MiB and older than the window got 1213 after 1,600 table locks of eight unrelated tables.

**Cause.** Its validation consulted a list of the last 4,096 catalog writes, and reported a conflict once that list had overflowed. The transaction was too large for a replay.

**Fix.** `CatalogHistory` keeps the version of the last write of each existing catalog key. Comparing the two snapshots finds deleted keys. No number of writes overflows that.

**Rejected.** Listing each key once: every connection's `READ` lock has a key of its own, so the list would still overflow.

**Test.** `CatalogFenceTest.manyWritesOfOtherKeysNeitherFailAnOldWriterNorHideItsFence`.

**Cost.** One map entry for each catalog key that was written since the node started. Speed was not measured.
