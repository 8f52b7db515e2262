# Two restored volumes of five lose a commit

**Found by** an independent acceptance test. While two of five nodes were cut off, the volumes of two others were snapshotted and a sale committed. Those two
rebooted from the snapshots while the last holder was cut off, and the seat was sold again.

**Cause.** `VoterSet.isQuorum` asked only whether a quorum could do without *one* unconfirmed voter. A commit must survive the failure of any minority.

**Fix.** A quorum must intersect every other one without the heaviest `max(1, (n - 1) / 2)` of its unconfirmed voters. The minority is counted in members, which covers
every set whose loss leaves a quorum, whatever the weights. Elections, commits, barriers and the confirmation itself all use this one rule. It is local and only
stricter, so it needs no cluster version; during an upgrade, the nodes of 0.2.0 still apply the old one.

**Searched.** `FailureBudget` and the history check's `REBOOT_ALL` had the same bound of one. The simulator refused to roll back a second volume, which is why it never
found the bug. It now rolls back as many as leave a quorum, and has a fault that stops a minority at the time of the snapshots.

**Tests.** `SimulatedRecoveryTest.rolledBackMinorityCompletesNoQuorumWhileTheLastHolderOfItsCommitsIsDown` (5, 7 and 9 members) failed with `SequencerCompleteness`.
`QuorumTest` compares the rule with an enumeration of all minorities.

**Cost.** After a reboot of all machines, an odd cluster needs all members (before: 4 of 5) and an even one all but one, or `confirm-disk`. Two simultaneous reboots
among five stop the cluster while a third member is down. Clusters of up to four are unchanged. Speed: not measured; the new code runs only while a voter is unconfirmed.
