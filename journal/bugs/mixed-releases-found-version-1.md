# Mixed releases found a cluster at version 1

**Found by** an independent test of upgrades. Two members of this release and one of 0.2.0 founded a cluster with version 1, so with node-local row locks and the collations of 0.1.0.

**Cause.** The founding and the later upgrade knew only "all support the newest version" and "version 1", which was right while there were two versions.

**Fix.** Both use `Peers.findCommonVersion`, the newest version that every member supports. A cluster of 0.1.0 that is upgraded to a mix therefore reaches version 3 too.

**Test.** `MembershipPlannerTest.clusterMovesToTheNewestVersionThatAllMembersSupport` failed before.

**Cost.** None is known. Speed was not measured separately; see [the cost of all fixes](../cost-of-fixes.md).
