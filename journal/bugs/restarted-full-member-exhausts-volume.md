# A restarted full member exhausted its volume

**Found by** an independent test of [the rule for one full member](one-full-disk-stops-all-inserts.md), before any release, as `restarted_full_member_exhausts_volume`.

**Symptom.** A full member that restarted while another of five was down received its backlog until `ENOSPC`, and exited. The writes of the others waited until its eviction.

**Cause.** The isolation is not durable, and leaving again needed reports of all other members.

**Fix.** A full member outside the primary component leaves if [a quorum of the others has headroom](pause-beside-full-member-refuses-writes.md), or if it lacks more than its margin and that does not fit.
One without such a backlog stays, so a cluster still starts on exhausted volumes.

A first attempt let the second case wait until half the margin was used. With three real nodes, one of them down, the member left but its free space still fell to 0.

**Test.** `FullMemberPolicyTest.startingMemberLeaves` and `DiskShortageTest.startingMemberLeavesBeforeItsBacklogExhaustsItsVolume`.

**Cost.** The backlog is estimated from the sizes of the stores, so garbage of the others can keep a full member out until they compact it.
