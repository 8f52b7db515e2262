# A moved directory lets two restored volumes lose a commit

**Found by** an independent test of [the fix for a reboot of all](bug-restored-member-blocks-reboot-of-all.md), which caused it. Three of five members committed a sale while the other two were cut off.
Two of the three rebooted with volume snapshots, and the third one's complete directory was copied to another machine. With all five connected, the seat was sold again.

**Cause.** Every member with another incarnation counted as a failed disk, which left room for only one rollback among five. A moved directory has lost nothing. An election consults its log
only after a cold start, and the members that were cut off had kept running.

**Fix.** A member counts as failed only while its log is not better than the local one. Followers copy a better log anyway, so the cluster still resumes, with the commit.
Read barriers count no member as failed: in the simulator, replies from before that catch-up completed a quorum afterwards, and gave a stale read.

**Rejected.** Never counting a copied directory, which would need `confirm-disk` after a reboot of all.

**Test.** `SimulatedRollbackTest.commitInAMovedDirectorySurvivesTheRollbackOfItsOtherTwoHolders` fails with `SequencerCompleteness` without the first change, and with `FreshReads` without the second.

**Cost.** Beside a replaced disk, reads wait for the view that confirms the rebooted members.
