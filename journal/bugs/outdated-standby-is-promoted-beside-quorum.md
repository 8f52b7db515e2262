# An outdated standby is promoted beside a running quorum

**Found by** an independent test (`outdated_standby_is_promoted_beside_quorum`), with a false `--confirm-primary-stopped`.

**Cause.** The command counted the voters of the standby's own log, whose disks had been replaced since.

**Fix.** It counts those of the membership that the members have sent.

**Test.** `SimulatedStandbyTest.outdatedStandbyCountsTheQuorumOfTheCurrentVoters`.
