# Rebooted voters wait for a new member that has never run

**Found by** three random seeds of the simulator, which failed `Progress`, and an independent review of the change to `FailureBudget` that followed. Still open.

**Symptom.** A fourth member is added but does not run. The three voters reboot, and wait for it or for `confirm-disk`, although three of four equal members otherwise resume by themselves.

**Cause.** The rule for [restored founders](bug-restored-founders-split-cluster.md): unconfirmed disks may predate the new member's vote. It stays, because it prevents lost commits.

**The simulator.** `FailureBudget.mustAwaitNewcomer` makes the simulated operator confirm the disks in this state, so random seeds no longer report the wait. Their safety invariants are unchanged.
A fix must delete that method.

**Test.** `SimulatedGrowthRollbackTest.votersResumeAfterRebootsWithoutAnAddedMemberThatHasNeverRun` is expected to fail.
