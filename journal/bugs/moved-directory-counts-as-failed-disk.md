# A moved directory lets two restored volumes lose a commit

**Found by** an independent test of [the fix for a reboot of all](restored-member-blocks-reboot-of-all.md), which caused it. Three of five members committed a sale while the other two were cut off.
Two of the three rebooted with volume snapshots, and the third one's complete directory was copied to another machine. With all five connected, the seat was sold again.

**Cause.** Every member with another incarnation counted as a failed disk, which left room for only one rollback among five. A moved directory has lost nothing. An election consults its log
only after a cold start, and the members that were cut off had kept running.

**First fix.** A member counted as failed only while its log was not better than the local one. A second independent test then lost a commit with weights 1, 1, 0, 1, 1 and with 2, 2, 1, 1, 3:
two holders were restored, the third was cut off, and the directory of a light member that never held the commit was moved. That member left room for only one rollback, and was too light to complete the other quorum.

**Fix.** Both changes are reverted, so a quorum again does without any minority of unconfirmed members.

**Tests.** `SimulatedRollbackTest.movedDirectoryWithoutWeightLetsNoTwoRolledBackVolumesCompleteAQuorum` failed with `SequencerCompleteness` before the revert.
`twoRolledBackHoldersCompleteNoQuorumBesideTheMovedDirectoryOfTheThird` has the first case.

**Cost.** A reboot of all beside an empty, copied or restored directory can need `confirm-disk` again.
