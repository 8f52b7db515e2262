# One restored disk keeps a rebooted cluster from resuming

**Found by** an independent test of the membership fixes. All machines rebooted, one with a restored disk, and the cluster waited for `confirm-disk` although every member was present.
Release 0.2.0 resumed. The simulator showed two causes.

## A volume that is restored in place: fixed

**Cause.** A member whose [generation](stale-witness.md) was below the recorded one took a new incarnation. The other rebooted members were then no quorum: two of three, or four of five.

**Fix.** Only a confirmed member does. Quorums already assume that an unconfirmed one was rolled back, so it keeps its vote and takes a higher generation. It gets no view before that, so the view that confirms it records
the new generation. This rule was once reverted together with the first attempt below, but had no part in its losses.

**Test.** `SimulatedRollbackTest.allMembersResumeAfterRebootsWithAMinorityOfRolledBackVolumes` failed with `Progress` in every row. Three real nodes resume.

**Cost.** None in formats. The restored member still has to catch up before a cluster of only rebooted members commits.

## An empty or copied directory: every fix loses commits

| Attempt | Result |
|---|---|
| Count a replaced disk towards the minority that may be rolled back. | It [lost commits beside a moved directory](moved-directory-counts-as-failed-disk.md). |
| Accept a majority of unconfirmed voters if every member takes part, with whatever disk, so that the holder of each commit is consulted. | The cluster resumed, but all four rows of the test below failed with `SequencerCompleteness`. |

Compare two runs of members A to E, whose files list only those five.

1. All lose power, and A's disk is replaced.
2. D and E lose power. A, B and C add F and G, and commit. Then F and G stop, B and C are restored to before that, and A's disk is replaced.

A to E have the same disks, files and messages in both. In the second run three disks of seven have failed, a minority, so they must wait for F or G. They therefore wait in the first run too. The same holds for three members
that grow to five. Had A been restored in place, the second run would [lose the commit](restored-founders-split-cluster.md), because it would equal a plain reboot; a replaced disk is the one sign that it was none.

**Tests.** `SimulatedGrowthRollbackTest.replacedDiskCompletesNoQuorumOfFoundersWhoseFilesLackTheLaterMembers` is the second run. `SimulatedRollbackTest.allMembersResumeAfterRebootsWithReplacedDisks`, the first, is expected to fail.

## Closed

[Limited growth](../limited-growth.md) refuses the second run, so the second attempt is restored for logs of cluster version 5. The election needs every voter, and a majority with their incarnations.
An empty disk also learns the cluster id from a majority of the members in its file, since one outdated table otherwise kept it out of that election.
