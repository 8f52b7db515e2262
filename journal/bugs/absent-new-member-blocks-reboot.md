# Rebooted voters wait for a new member that has never run

**Found by** three random seeds of the simulator, which failed `Progress`, and an independent review of the change to `FailureBudget` that followed. Still open.

**Symptom.** A fourth member is added but does not run. The three voters reboot, and wait for it or for `confirm-disk`, although three of four equal members otherwise resume by themselves.

**Cause.** The rule for [restored founders](restored-founders-split-cluster.md): unconfirmed disks may predate the new member's vote. It stays, because it prevents lost commits.

**The simulator.** 9da45b64 made the simulated operator confirm the disks in this state, which hid the wait from all seeds. The review found the earlier check right, so that is undone.
Seeds 1362, 1604 and 2370 of the first 4,000 fail again. The first two are among those of `RandomSimulationTest`, and run as expected failures instead; a change to the protocol can move the wait to other seeds.

**No complete fix is possible.** In seed 1604, three of four voters have rebooted, and their files list an absent fifth member that was never added. They have the same logs and files if one missed its addition and two were restored,
which is a minority of five. Resuming would then lose commits, so `threeOfFourFoundersWaitIfTwoWereRestoredToBeforeTheFifthMember` requires the wait that `Progress` forbids. Seed 2370 is alike.

| Option | Why not |
|---|---|
| Log a marker before a newcomer's vote | The snapshots predate the marker. |
| Remember that the newcomer had no better log | It can get its vote afterwards, and in seed 1604 two of the three voters never heard it. |
| Require every old voter for a newcomer's vote | No member could be added while one is down, and release 0.2.0 did not require it. |
| Wait only if a restored minority could hide the growth | This was built. It passes seed 1362, but restored founders then split the cluster again if they are half of the listed members, or their files list only a part of its growth. |

**Test.** `SimulatedGrowthRollbackTest.votersResumeAfterRebootsWithoutAnAddedMemberThatHasNeverRun` is expected to fail.

## Closed

[Limited growth](../limited-growth.md) refuses the fifth member while one of four is down, so the wait is gone, and both seeds are back in `RandomSimulationTest`. It remains only for the newcomer of a change that lifts the limit, which must have run.
