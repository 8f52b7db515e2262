# A moved cluster waits for a removed member

**Found by** an independent test of the operator's tools. After `member remove`, the three remaining data directories were copied to new volumes, and the cluster waited
for the removed member forever.

**Cause.** Until its log is known to be current, a member also expects those that only its `blipdb.toml` lists, because a restored disk may predate their addition. The
log kept no trace of a removal, so it could not tell "not yet added" from "removed".

**Fix.** From cluster version 4 each membership entry lists the former members, and `Peers.mergeMembers` ignores their tables in the file. The protection of a restored founder
stays, because its old log has never had the later members.

Earlier removals are inferred by the entry that starts version 4, if the members were ever changed: the ids that only the sequencer's file lists, and those below the highest
current id. For generated files that is complete. A file lists the founders and no id above its own, so a removed id above all current ones is a founder's, and then every file has it.
A file that is generated after the upgrade [can list one that was not inferred](outdated-member-table-blocks-reboot.md).
Below version 4 only the gaps are known. A cluster that already waits for a removed member with the highest id cannot reach version 4, so `/ready` names the table to delete.

**Searched.** Every user of `Peers.getRemotes`: `isUnanimous`, `DiskConfirmation` ([the sole member](sole-member-waits-for-removed-members.md)), `RollbackGuard` and `ClusterIdGuard`.
The one change covers all.

**Tests.** `SimulatedRemovalTest.movedClusterResumesWithoutTheRemovedMember` failed with `Progress`. `FormerMembersTest` covers the inference.

**Cost.** The membership entry of version 4 grows by 4 bytes, plus 5 and the name for each former member. Speed: not measured.
