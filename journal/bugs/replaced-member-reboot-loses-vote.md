# A member that reboots during its replacement does not regain its vote

**Found by** an independent test of stalls. The member rebooted during its successor's full copy and ran for 25 s beside both other voters. The crash of one of those then stopped the cluster.

**Cause.** Only a view with its new session confirms a rebooted member, and a removed member got no session.

**Fix.** It [keeps its session while it votes](replacing-sole-member-stops-service.md).

**Test.** `SimulatedRemovalTest.memberThatRebootsDuringItsReplacementRegainsItsVote` failed with `Progress`.

**Cost.** None is known. Speed was not measured separately; see [the cost of all fixes](../cost-of-fixes.md).
