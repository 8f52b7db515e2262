# Commits wait although most old and most new members run

**Found by** the [simulator](../simulator.md). Still open. Two members are added to three, and only the first starts and gets its vote. Then it and an old member stop, and the second newcomer starts. Three of the five run, but only
two of the four voters, and the second newcomer cannot get its vote without a commit. No data is lost, and the return of either stopped member ends the wait.

**Why it stays.** Once the four voters are in force, a commit may exist on the two stopped members and one other. Going on without a quorum of them is safe only if the running members can prove that the others elected nobody,
which needs a second quorum rule in elections, commits and barriers. The alternative, giving all newcomers their votes at once, lets one absent newcomer keep the others from voting, which was the simulator's first bug. The first was not built.
`member add` adds one member and waits until it votes, so this takes a second addition while the first is not in force, or a newcomer that stops in the moment of its vote.

**Attempt.** The alternative was built. The test still failed `Progress`, and `singleMemberGrowsIntoACluster` failed too, so it was reverted.
In the test three of the five configured members have no usable copy when the two stop, since the second newcomer's disk is empty. The cluster waits as it does for two stopped members and an empty disk.

**What any fix gives up.** After the two stop, only two running members hold data. If those two may commit the second newcomer's vote, they are a quorum. By symmetry any two old members are, so every other quorum needs two old members as well,
and the first newcomer's vote decides nothing. A fix therefore withholds that vote until the second newcomer runs, and meanwhile acknowledges commits that are on two of five configured members instead of three.

**Test.** `SimulatedOperationsTest.majorityOfBothTheOldAndTheNewMembersCommitsDuringAChange` is expected to fail.

## Closed

A second newcomer is refused while the first has no vote, and the voters change in one step: weights wait for the newcomer, and a sequencer that is being replaced resigns first, where it used to stay as an extra voter.
Only a change that keeps none of the running voters still passes through such a set. If a newcomer stops just as it gets its vote while one of three is down, two of four members are no majority.
