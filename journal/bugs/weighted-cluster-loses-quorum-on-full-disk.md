# With weights, a full disk costs the quorum

**Found by** an independent test of the core. With weights 3, 1 and 1 and one member stopped, other files filled the second light member's volume. Inserts went on until it exited, and the cluster stopped.

**Cause.** `ClusterResources.findDiskLimit` passes over such a volume while the others are a quorum, but counted only weight. A quorum also needs most members.

**Fix.** It counts both. No other code outside `group` evaluates a quorum.

**Test.** `ClusterResourcesTest.oneMemberWithMostOfTheWeightIsNoQuorumWithoutTheFilledDisks` failed before.
