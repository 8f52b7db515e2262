# The disk limit counted configured members instead of voters

**Found by** an independent test of the membership and disk fixes, as `replaced_member_ignores_full_disks` and `newcomer_counts_for_disk_quorum`. Its scripts were lost.

**Cause.** `GroupStatus` listed the configured members only, and `ClusterResources` computed its own quorum over them.

- A member that is being replaced [now serves until its successor votes](replacing-sole-member-stops-service.md). Nobody sent it reports, so it accepted inserts whatever the other disks had left, and its own disk and heap limited nothing.
- A newcomer without a vote completed the quorum of disks with room, so inserts went on until a needed voter exited. Release 0.2.0 has that too.

**Fix.** The status also lists the removed members that still vote, and carries the group's own quorum rule, with incarnations, joint sets and the weights in force.

**Searched.** Every user of `GroupStatus.members`. `SET GLOBAL` did not wait for such a member, a large writeset did not wait for its preview, and routers were not told of it. All three now include it.

**Test.** Both cases of `SimulatedWriteLimitTest` fail with the earlier `ClusterResources`. On four real nodes, a member that is being replaced answers 1114 like the others.

**Cost.** The disk of a member that is being replaced limits the cluster until its successor votes or it is stopped. In 0.2.0 it left the view at once.
