# Replacing the only member stops all service

**Found by** an independent test of recovery. After `member add --replace`, the old member answered 1047 during the newcomer's full copy. When the newcomer died, it also refused the reverse change.

**Cause.** `MembershipPlanner.planSessions` gave sessions to configured members only, so a removed member left the view at once, although it keeps its vote until every newcomer has one.
Also, `config add-member --replace` wrote a file that listed the newcomer alone, which then dialed nobody.

**Fix.** A removed member keeps its session for as long as it votes. The sequencer alone decides that, so it needs no cluster version. The file of a sole member's replacement lists both.

**Tests.** `SimulatedRemovalTest.soleMemberServesUntilItsReplacementVotesAndCanUndoTheChange` and `ConfigTest.replacementOfTheOnlyMemberKnowsItsAddress`. Both failed before.

**Cost.** None known.
