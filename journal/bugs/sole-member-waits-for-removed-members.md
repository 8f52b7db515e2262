# A sole member waits for the removed ones after a reboot

**Found by** an independent test of stalls. A cluster shrank from two members to one, which then rebooted and waited for the other forever.

**Cause.** `DiskConfirmation.isSoleVoterWithBestLog` waits for every known peer, and those included removed members that `blipdb.toml` still listed.

**Fix.** The log records removals; see [the moved cluster](removed-member-blocks-moved-cluster.md), also for the search and the cost.

**Test.** `SimulatedRemovalTest.soleMemberResumesAfterARebootWithoutTheRemovedOne` failed with `Progress`.
