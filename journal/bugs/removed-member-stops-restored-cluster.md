# A removed member stops a restored cluster

**Found by** an independent test of the fix for [restored founders](restored-founders-split-cluster.md), which introduced it.

**Symptom.** The volumes of three members are snapshotted. A fourth member is added, removed and stopped. All three return to their snapshots and serve. When the fourth starts with its old directory,
all three exit as diverged and refuse to start. Before that fix they kept serving, as they do if its directory is empty. `node recover --confirm-data-loss` on one of them restored service with all 99 rows.

**Cause.** A member stopped for any peer that its log had never had and whose commits conflicted. A heartbeat did not name the voters of that history,
so a deliberate restore of the whole cluster looked like the restore of a minority.

**Fix.** A heartbeat names the sender's voters until the receiver has echoed the sender's vote. Founders can forget a growth only if more of them were restored than their quorum tolerates, such as two of three.
`LaterMemberGuard` stops them if that many are a minority of the sender's voters, as of five. Otherwise, as of three or four, it ignores that incarnation with a warning.
A peer with a better log shows its conflict only in its answer, so its entries count only once it has answered.

**Limit.** A member that was removed in its absence reports the voters of that time. If those were five, three restored founders stop, as they must for a member that was not removed.

**Tests.** `SimulatedGrowthRollbackTest.removedMemberDoesNotStopAClusterThatWasRestoredToBeforeItsAddition` failed before. Others cover a better log, a fourth voter, and the stop for a member of five. Three real nodes keep serving.

**Cost.** At cluster version 4, a heartbeat's rollback report has 32 bytes instead of 24.
