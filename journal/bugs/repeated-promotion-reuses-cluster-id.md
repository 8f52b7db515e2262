# Two promotions of the same standbys had one cluster id

**Found by** an independent test (`repeated_promotion_reuses_cluster_id`). A directory left from a drill had the id of the later, real promotion, and stopped the standbys with the real data as diverged.

**Cause.** Each standby derived the id from the standbys' certificates, which are the same in both promotions.

**Fix.** That id is now provisional. From cluster version 6 on, the winner of the unanimous election puts a random id into its first entry, and each node takes it when that entry commits.
The incarnations, which a promotion creates at random, bridge the change. A node with the final id admits the provisional one only from its voters. A node with the provisional id takes another only from a peer that counts it as a voter,
or from a sequencer if its disk was refilled. The drill's directory is thus refused and named, and the others wait for it to be emptied.

**Cost.** A standby that missed the election is refused until its directory is emptied, even if its log is a prefix. A promotion of a log of version 5 keeps the derived id, because standbys of 0.4.0 may take part.
A directory from such a drill is therefore still not told apart.

The directory of a node that stopped between a drill's election and its commit needed [a further rule](interrupted-drill-blocks-promotion.md).

**Rejected.** The winner takes the id before the commit: if it then crashes, nobody admits it. A hash of all incarnations: the standbys disagree if one loses its disk meanwhile.

**Tests.** In `SimulatedStandbyTest`: two promotions, a drill's directory, and crashes, outages and an empty disk during the election.
