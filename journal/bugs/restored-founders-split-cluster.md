# Restored founders serve although their files list the later members

**Found by** an independent test of the operator's tools. Fixed wherever a file lists the later members.

**Symptom.** Two members grow to five, and every `blipdb.toml` lists all five. After an outage both founders reboot with volume snapshots from before the growth, and start first.
They served and sold a seat again, in both runs. When the other three returned, both groups stayed ready with different rows in one run.
In the other, a node with the first sale stopped as diverged, and no node served. With snapshots from after the growth, the founders wait.

| Cause | Fix |
|---|---|
| Members that only the file lists protected a [sole founder](restored-founder-serves-alone.md) and a moved cluster, but not an ordinary election. All voters of the old log were a quorum although none was confirmed. | `Peers.canElect` also needs every listed member without a vote to be heard, with no better log, unless the confirmed voters intersect every quorum. One confirmed voter is too few, because it may have missed the growth. |
| Founders that serve stop sending heartbeats to members outside their log, so they got no rollback report. `RollbackGuard` stopped only a sole voter. | A member stops when a peer that its log has never had reports a commit that conflicts with its own. It does so before it answers, so the later members go on. |

**Tests.** `SimulatedGrowthRollbackTest`. In the run before the fix, its three-founder case hit a setup error, which proved nothing. An independent test of the fix reverted the product change,
and all six ordinary cases then failed on their assertions. On real processes the founders wait and then catch up. With files that lack the later members they still serve,
but both stop when the other three return, and those serve the first sale.

**Cost.** After a reboot of a majority that includes the sequencer, such as two of three, a member that is listed but has no vote yet must run too, or the others need `confirm-disk`.
Meanwhile the third stays ready and answers reads, until its first write gets 1047 after 10 s.
The second rule at first let [one removed node stop a restored cluster](removed-member-stops-restored-cluster.md).

## Second fix

An independent test of that fix still sold a seat twice in the first four cases below. The fifth came from reading the code.

| Case | Cause | Fix |
|---|---|---|
| One founder's file lacks the later members. | Only the candidate applied the rule. | A voter withholds its pre-vote for the members in its own file. |
| A third founder was cut off during the growth, and kept running. | The same: a process that has served ignores its file. | The same. |
| The snapshots are from release 0.2.0, after a change of members or weights. | Such a log cannot tell a later member from a [removed one](removed-member-blocks-moved-cluster.md), so neither rule applied. | Both apply, unless the log proves the removal. |
| Founders that serve reuse the last epoch of the lost history. | Positions in one epoch show no conflict. | The first epoch after a cold start gets one of 16,384 random offsets. A peer whose log gives it a vote at a position where the local log gives it none also proves the conflict. |
| The founder that was cut off was the sequencer of the snapshots' epoch. | It continued without an election. | An unconfirmed member that waits for its file's members promises a new epoch at its start. |

**Tests.** Each case has one in `SimulatedGrowthRollbackTest`, which fails without its rule. The first four pass on real processes.
Of 4,000 random seeds, none failed a safety invariant. Three failed `Progress` in [the wait for an absent new member](absent-new-member-blocks-reboot.md).

**Cost.** Below cluster version 4, a reboot of all waits for a removed member with the highest id while a file lists it. `/ready` says to delete its table or to confirm the disks.
One file that lists an absent future member now suffices for the wait. `node recover`, and the status of earlier releases, show epochs with their offsets.

## Without such a file: no fix is possible

If no founder that a quorum needs lists a later member, the founders' disks, files and messages equal those of a cluster that lost power at the time of the snapshots, which must resume:
the argument for [one founder](restored-founder-serves-alone.md) applies unchanged. `restoredFoundersWaitIfNoFileListsTheLaterMembers` is expected to fail.
The argument does not cover a file of a founder that has served since its start, which is still ignored: that process no longer connects to members outside its log.

## Closed

[Limited growth](../limited-growth.md) refuses every change after which a restored minority could elect, whatever the files list. The rules above remain for logs below cluster version 5.
