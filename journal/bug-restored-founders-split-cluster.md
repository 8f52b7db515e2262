# Restored founders serve although their files list the later members

**Found by** an independent test of the operator's tools. Still open.

**Symptom.** Two members grow to five, and every `blipdb.toml` lists all five. After an outage both founders reboot with volume snapshots from before the growth, and start first.
They served and sold a seat again, in both runs. When the other three returned, both groups stayed ready with different rows in one run.
In the other, a node with the first sale stopped as diverged, and no node served. With snapshots from after the growth, the founders wait.

**Cause.** Members that only the file lists protect a [sole founder](bug-restored-founder-serves-alone.md) and a cluster whose directories were all copied.
`Peers.isQuorum` ignores them, so all voters of the old log are a quorum although none is confirmed. `RollbackGuard.onStatus` also stops only a sole voter that hears of a commit that it lacks.

**Test.** `SimulatedGrowthRollbackTest.twoRestoredFoundersWaitForTheMembersInTheirFiles`, which is expected to fail.
