# One outdated member table keeps a rebooted cluster from resuming

**Found by** the author and an independent test of the second fix for [restored founders](restored-founders-split-cluster.md), which introduced it. Still open.

**Symptom.** Release 0.2.0 adds a fourth member and removes it. After a reboot of all machines, real nodes waited for it in two cases:

- During the upgrade, if an upgraded node's file lists it.
- At cluster version 4, with no file edited. `members.toml` still had its table, so the file of the next new member listed it. Only that member's `/ready` named it; the others said "joining the view and catching up".
  The cluster resumed after `confirm-disk` on two of three.

**Cause.** A voter withholds its pre-vote for any member that only its file lists, and after a reboot of three or five members every vote is needed.
Below version 4 the log has no record of the removal. The entry that starts version 4 [infers it](removed-member-blocks-moved-cluster.md) only from the sequencer's file.
A table from `config add-member` that no `member add` followed has the same effect.

**Why the fix stays.** Restored founders see the same log and files when that member has a vote and commits that they lack. Without the wait they sold a seat twice. This bug keeps the data.

**Tests.** `SimulatedGrowthRollbackTest.membersResumeAfterRebootsWithoutOneThatWasRemovedAtClusterVersion3` and `membersResumeAfterRebootsIfOneFileListsAMemberThatTheLogLacks` are expected to fail.

## Closed

With [limited growth](../limited-growth.md), a log of cluster version 5 waits for no member that only a file lists. An earlier log must still wait, because its release allowed any growth. That ends with the upgrade, and `/ready` names the table to delete.
