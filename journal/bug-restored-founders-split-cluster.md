# Restored founders serve although their files list the later members

**Found by** an independent test of the operator's tools. Partly fixed.

**Symptom.** Two members grow to five, and every `blipdb.toml` lists all five. After an outage both founders reboot with volume snapshots from before the growth, and start first.
They served and sold a seat again, in both runs. When the other three returned, both groups stayed ready with different rows in one run.
In the other, a node with the first sale stopped as diverged, and no node served. With snapshots from after the growth, the founders wait.

| Cause | Fix |
|---|---|
| Members that only the file lists protected a [sole founder](bug-restored-founder-serves-alone.md) and a moved cluster, but not an ordinary election. All voters of the old log were a quorum although none was confirmed. | `Peers.canElect` also needs every listed member without a vote to be heard, with no better log, unless the confirmed voters intersect every quorum. One confirmed voter is too few, because it may have missed the growth. |
| Founders that serve stop sending heartbeats to members outside their log, so they got no rollback report. `RollbackGuard` stopped only a sole voter. | A member stops when a peer that its log has never had reports a commit that conflicts with its own. It does so before it answers, so the later members go on. |

**Tests.** `SimulatedGrowthRollbackTest`. In the run before the fix, its three-founder case hit a setup error, which proved nothing. An independent test of the fix reverted the product change,
and all six ordinary cases then failed on their assertions. On real processes the founders wait and then catch up. With files that lack the later members they still serve,
but both stop when the other three return, and those serve the first sale.

**Cost.** After a reboot of a majority that includes the sequencer, such as two of three, a member that is listed but has no vote yet must run too, or the others need `confirm-disk`.
Meanwhile the third stays ready and answers reads, until its first write gets 1047 after 10 s.
The second rule lets [one removed node stop a restored cluster](bug-removed-member-stops-restored-cluster.md). No format changes.

**Still open.** The independent test sold a seat twice in each case, with two restored volumes of five on real processes. Each has an expected failure in `SimulatedGrowthRollbackTest`.

| Case | Cause |
|---|---|
| One founder's file lacks the later members. `config add-member` does not update existing files. | Only the candidate applies the rule, so the others elect that founder. |
| A third founder was cut off during the growth, and kept running. Every file lists all five. When the later two return, the three stop and no quorum is left. | The same: a process that has served ignores its file (`Peers.logCurrent`). |
| The snapshots are from release 0.2.0, after a change of members or weights. | Such a log cannot tell a later member from a [removed one](bug-removed-member-blocks-moved-cluster.md), so neither rule applies to members outside it. |
| Founders that serve reuse the last epoch of the lost history. A returning member does not stop them: they applied its log after their own, and served a row in which its sale had replaced theirs. They stopped only when the verdicts of all three later members differed. | Positions in one epoch show no conflict. |

Not tried: voters could apply the rule before they grant a pre-vote, which might close the first two cases.
