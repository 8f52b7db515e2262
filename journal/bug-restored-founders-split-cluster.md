# Restored founders serve although their files list the later members

**Found by** an independent test of the operator's tools.

**Symptom.** Two members grow to five, and every `blipdb.toml` lists all five. After an outage both founders reboot with volume snapshots from before the growth, and start first.
They served and sold a seat again, in both runs. When the other three returned, both groups stayed ready with different rows in one run.
In the other, a node with the first sale stopped as diverged, and no node served. With snapshots from after the growth, the founders wait.

| Cause | Fix |
|---|---|
| Members that only the file lists protected a [sole founder](bug-restored-founder-serves-alone.md) and a moved cluster, but not an ordinary election. All voters of the old log were a quorum although none was confirmed. | `Peers.canElect` also needs every listed member without a vote to be heard, with no better log, unless the confirmed voters intersect every quorum. One confirmed voter is too few, because it may have missed the growth. |
| Founders that serve stop sending heartbeats to members outside their log, so they got no rollback report. `RollbackGuard` stopped only a sole voter. | A member stops when a peer that its log has never had reports a commit that conflicts with its own. It does so before it answers, so the later members go on. |

**Tests.** All cases of `SimulatedGrowthRollbackTest` failed before. On real processes the founders wait and then catch up. With files that lack the later members they still serve,
but both stop when the other three return, and those serve the first sale.

**Cost.** After a reboot of all, a member that is listed but has no vote yet must run too, or the others need `confirm-disk`. No format changes.

**Remaining.** These belong to the [open bug](bug-restored-founder-serves-alone.md):

- One founder whose file lacks the later members can be elected by the others.
- A log below cluster version 4 whose members have changed cannot tell a later member from a [removed one](bug-removed-member-blocks-moved-cluster.md), so neither rule applies to members outside that log.
- Founders that serve can reuse an epoch of the lost history, and positions in that epoch show no conflict. This follows from the code and was not reproduced.
