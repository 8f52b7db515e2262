# Rebooted voters wait for a new member that has never run

**Found by** three random seeds of the simulator, which failed `Progress`, and an independent review of the change to `FailureBudget` that followed. Still open.

**Symptom.** A fourth member is added but does not run. The three voters reboot, and wait for it or for `confirm-disk`, although three of four equal members otherwise resume by themselves.

**Cause.** The rule for [restored founders](bug-restored-founders-split-cluster.md): unconfirmed disks may predate the new member's vote. It stays, because it prevents lost commits.

**The simulator.** 9da45b64 made the simulated operator confirm the disks in this state, which hid the wait from all seeds. The review found the earlier check right, so that is undone.
Seeds 1362, 1604 and 2370 of the first 4,000 fail again. The first two are among those of `RandomSimulationTest`, and run as expected failures instead; a change to the protocol can move the wait to other seeds.

**Test.** `SimulatedGrowthRollbackTest.votersResumeAfterRebootsWithoutAnAddedMemberThatHasNeverRun` is expected to fail.
