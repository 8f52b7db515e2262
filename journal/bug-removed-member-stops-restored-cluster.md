# A removed member stops a restored cluster

**Found by** an independent test of the fix for [restored founders](bug-restored-founders-split-cluster.md), which introduced it. Still open.

**Symptom.** The volumes of three members are snapshotted. A fourth member is added, removed and stopped. All three return to their snapshots and serve. When the fourth starts with its old directory,
all three exit as diverged and refuse to start. Before that fix they kept serving, as they do if its directory is empty. `node recover --confirm-data-loss` on one of them restored service with all 99 rows.

**Cause.** `RollbackGuard.checkLaterMember` stops a member for any peer that its log has never had and whose commits conflict. A heartbeat does not say whether the rest of that history can still form a quorum,
so a deliberate restore of the whole cluster looks like the restore of a minority.

**Why the fix stays.** Without it two groups serve different rows. This bug needs the restore of a majority, and keeps the data.

**Test.** `SimulatedGrowthRollbackTest.removedMemberDoesNotStopAClusterThatWasRestoredToBeforeItsAddition` is expected to fail. It passes without that fix.
