# A reused member id blocks a restart

**Found by** two independent tests, of the operator's tools and of recovery. The newest member was removed and its table deleted from `members.toml`. The next member got its id.
After a restart the others refused the newcomer's certificate and waited for the removed member.

**Cause.** `config add-member` continued after the last table that was left. `Peers.mergeMembers` let the file's table replace the log's member of another name until the log
was known to be current, which needs a quorum.

**Fix.**

- The log decides which name an id has. That also repairs clusters that have reused an id already. Only a newcomer that the log does not list yet prefers its file,
  since it may replay entries from before the reuse.
- `members.toml` records `next_id`. Without that key, the generator also reads the members' directories that are still there.
- The log lists former members, and `member add` refuses their ids for other names. The same member may be added again.

**Tests.** `SimulatedRemovalTest.fileDoesNotRenameAMemberOfTheLog` and `idOfARemovedMemberIsRefusedForAnotherName`, `ConfigTest.idOfARemovedMemberIsNotIssuedAgain` and
`idsOfAnEarlierReleaseContinueAfterThoseThatTheMembersFilesList`. All failed before.

**Cost.** A cluster can have 64 members in its life; ids used to wrap around. Release 0.2.0 cannot read a `members.toml` with `next_id`.
