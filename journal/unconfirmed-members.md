# Recovery without trust in disks

## Problem

Four sequences lost acknowledged commits, or committed without a majority, on real clusters of 0.1.0.

| Sequence | Flawed rule |
|---|---|
| Grow three members to five while one is down, empty the other two old disks, and start the three. Or replace a single founder's disk. | When all members are present, the best log wins. It counted empty disks, against an outdated list. |
| Commit on A, B and C. Roll C's volume back, and start C, D and E. | An intact log is current unless a peer says otherwise. |
| An fsync fails, the node restarts and commits more, and the machine crashes. | What can be read after a successful fsync is durable. Linux marks the pages of a failed one clean. |
| Remove or reweight members while the new quorum is cut off. | A change is done when its list is committed. The votes follow later, or never. |

The simulator had missed all four. Its files always listed every member, it destroyed disks only if every past configuration tolerated it, it had no
random rollback, and it treated a failed write as a power loss.

## Rollbacks

| Option | Assessment |
|---|---|
| Every restart takes a new incarnation | No full outage could end. Not built. |
| Every restarted member is unconfirmed | A process crash with a zone down would need an operator. This is the behaviour without a witness. |
| A witness on another disk | It costs a second fsync for each commit, and is in the same machine snapshot. Not built. |
| A witness in tmpfs (chosen) | One write takes 8 to 12 ns of CPU (four runs of 20 million), once for each sync and each advance of the commit position. |

A quorum with unconfirmed members must intersect every other quorum without any one of them. That needs one more comparison in the existing count:
only the heaviest of them matters.

Three details came from reading the design for races, not from a failing run.

- **The mark is in every frame.** In the heartbeat alone, an acknowledgement of the new process could be counted under the status of the old one. For the same
  reason a receiver discards what it recorded from a peer when that peer becomes confirmed.
- **Catching up is not enough.** C may have promised a candidate's epoch and forgotten it, and the candidate can complete its quorum after C has caught
  up in the old epoch. A new incarnation would solve that, but a member would need two votes during the change. Instead C is confirmed by a view that holds its new
  session. The candidate has to copy that entry, and a candidate whose membership changed announces a new epoch. The view is needed anyway, so in
  the simulator a rebooted member rejoins within one heartbeat of the time that a restarted one takes.
- **0.1.0 drops marked frames.** A member that hears such a peer, while its log is at version 1, trusts its disk. Heartbeats in the starting role are unmarked and
  count as unconfirmed, so the old nodes log no warning during an upgrade.

The witness also holds the commit position, which the log does not store. Without it, a restarted holder of a lost commit took the commit for an
unfinished tail and truncated it.

## Empty disks

Removing the unanimous election altogether would have stopped every copied data directory from opening, a single node's included. It remains when
*all* logs are copies. A bit of the incarnation says so, which persists and reaches the peers with no new format. Founding needs a permit on the candidate
alone: replacement machines get their copies from one source, so asking all members would add little.

## Clean pages

Evicting the files needs a native call that the kernel may ignore. Writing the whole last segment again would add up to 64 MiB to each start. Each record names
the seqno that was synced before it, so recovery writes only the last batch again, and nothing if a sync marker follows it. It does the same for the manifests.
With three nodes on ext4 over a thin pool that fills up, 0.1.0 kept rows 1 and 2 of four; now all four survive.

## What the simulator finds

Each fix was reverted alone in `19500cd0`, and the random simulation run from seed 1. A seed replays only on that commit.

| Reverted | Invariant | First seeds | Failed |
|---|---|---|--:|
| Any unanimous election is valid | `FreshReads`, `SequencerCompleteness` | 85, 1080 | 2 of 1,100 |
| Every intact log is confirmed | `SequencerCompleteness` | 804, 1246 | 2 of 1,500 |
| The unsynced tail is only synced | `DurableSyncs` | 9, 34 | 15 of 400 |
| A change is sent at once, and done when committed | `ReportedMembers` | 2, 11 | 20 of 125 |

Stale files and a budget over the current configuration alone found the first in none of 3,500 seeds. It took a member that stays down through
the changes, a disk loss right after a change, and a start order that puts the holders of the last commits last.

With all fixes, 2 of 16,000 seeds failed `Progress`, and none a safety invariant.

- Seed 15397 was a defect. A process died between the sync of its first incarnation and the write of its witness, and was unconfirmed without a reboot.
  The witness now learns a new incarnation before the disk does. Seeds 1 to 10,000 passed again with that change.
- Seed 13713 is an overload and still fails. 1,161 queued transactions drain steadily in about 50 s, and the limit is 40 s.

## What remains

Later work on these: [any minority of rollbacks](bugs/two-restored-disks-lose-commit.md), [the holder](bugs/holder-discards-lost-commit.md), [the founder](bugs/restored-founder-serves-alone.md) and [the witness](bugs/stale-witness.md).

- A holder that has rebooted knows only the commits in its store, and one that is beyond every peer's log takes a full copy. Either can discard a
  commit that several rollbacks have lost, without noticing.
- A sole voter that is rolled back to before the cluster grew, with a file that lists nobody else and no witness, serves alone unless a later member
  reaches it within 2 s, and stops when one does. It used to skip that wait, and to ignore the others for good if its new epoch was the highest. The rest cannot be closed:
  the restored state is that of a single node after a reboot. A `standalone` setting or a marker beside the configuration is restored with it, and
  requiring `confirm-disk` would keep every single node down after each reboot.
- A witness is stale if its volume ran on another machine in between. It then confirms any state from its own on.
