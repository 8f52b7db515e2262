# The directory of an interrupted drill blocks a promotion

**Found by** the simulator, as `interrupted_drill_blocks_promotion`. A node had stopped between the election of a drill and its commit. In the real promotion nobody named its directory, and that node advised `node recover`, which would have
discarded the later commits.

**Cause.** It still had the provisional cluster id, which [all promotions of those standbys share](repeated-promotion-reuses-cluster-id.md). The others copied its election, in which they had no vote.

**Fix.** The election is unanimous. So a node that still has the incarnation of its own promotion refuses and names a peer whose log ends after an election and gives that incarnation no vote (`ClusterIdGuard`).
The epoch of the peer's last entry shows the election. The drill's node cannot tell this from peers that have lost their disks, so its message names both possibilities, and emptying first. As for a completed drill, the promotion continues once that directory is empty.

**Test.** `SimulatedStandbyTest.directoryOfAnUncommittedPromotionIsRefused` failed before.
