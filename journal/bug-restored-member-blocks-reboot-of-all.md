# One restored disk keeps a rebooted cluster from resuming

**Open.** The fix below was reverted, because it [lost commits beside a moved directory](bug-moved-directory-counts-as-failed-disk.md). Its tests are expected failures.

**Found by** an independent test of the membership fixes. All machines rebooted, one with a restored disk, and the cluster waited for `confirm-disk` although every member was present.
Release 0.2.0 resumed. The test's script was lost; the simulator showed two causes.

| Cause | Fix |
|---|---|
| A member whose [generation](bug-stale-witness.md) was below the recorded one took a new incarnation. The other rebooted members were then no quorum: two of three, or four of five. | Only a confirmed member does. Quorums already assume that an unconfirmed one was rolled back, so it keeps its vote and takes a higher generation. It gets no view before that, so the view that confirms it records the new generation. |
| The rule for [any minority of rollbacks](bug-two-restored-disks-lose-commit.md) counted an empty or copied disk as absent, and a whole minority of the others as rolled back. That is more than a minority. | The voter of a member that is heard with another incarnation is part of the minority, unless that member has a vote that the local log lacks. |

**Kept.** One unconfirmed voter is always assumed to be rolled back, as in 0.2.0. Two rebooted members of three therefore still wait for `confirm-disk` beside an empty disk. Resuming there would be
within the assumptions, but would turn a wait into a silent loss whenever a second disk was restored.

**Tests.** `SimulatedRollbackTest.allMembersResumeAfterRebootsWithAMinorityOfRolledBackVolumes` and `allMembersResumeAfterRebootsWithReplacedDisks` failed with `Progress` in every row.
`emptyDiskAndRolledBackVolumeCompleteNoQuorumWhileTheLastHolderIsDown` shows the limit, and `QuorumTest` compares the rule with an enumeration. Three real nodes with a restored volume, and five with an empty directory, resume.

**Cost.** None in formats; both rules are local. A member that is restored in place still has to catch up, by a full copy if necessary, before a cluster of only rebooted members commits.
