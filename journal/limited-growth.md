# Limited growth

## Problem

Any minority of volumes may be rolled back. After a growth, such a minority can be all the voters that logged the growth, and then elects a sequencer under the old voters. That sold a seat twice on real processes
([one founder](bugs/restored-founder-serves-alone.md), [several](bugs/restored-founders-split-cluster.md)). The restored members see exactly what they see after a reboot, so every defence at their start was a wait that
also stopped ordinary reboots ([1](bugs/absent-new-member-blocks-reboot.md), [2](bugs/outdated-member-table-blocks-reboot.md), [3](bugs/restored-member-blocks-reboot-of-all.md)).
The proofs that no fix exists all assumed that any growth is allowed.

## Decision

Refuse the growth instead, once, while an operator is present. `VoterHistory` keeps each earlier voter set with the members that logged its replacement, and asks the quorum rule itself how many of them must be rolled back
before that set has a quorum again. A change is permitted if that exceeds what the new voters tolerate. A log of cluster version 5 then proves that it was never outgrown, and needs none of the waits.

| Option | Result |
|---|---|
| At most twice as many voters as holders | The first guess. It is wrong for even sets: three of four holders already elect, so four may grow to six, not eight. It also ignores weights. |
| The same, and even sets assume that half of their disks were rolled back | The count is then right for equal weights, but an even cluster needs all members after a reboot. Not built: evaluating the quorum rule costs no availability. |
| One number in the membership | It cannot rise when a stopped founder catches up, nor fall when a founder is removed. |
| Count a restored removed member towards the minority | Replacements would never be refused. But one restored member of three and one removed machine would lose commits, which the earlier waits prevented. Rejected, at this cost: three founders allow one replacement under another name without a confirmation, five allow two. |
| Let one founder grow to two | One of two is no minority, but quorums tolerate that rollback elsewhere, and it is the reported bug. Refused. |
| Take the holders from the entry that lists the newcomer | A member that holds only that entry still elects under the old voters. Only the joint entry counts, and its holders are known only afterwards. |
| End the joint membership, or return to the old voters, in one entry | A removed member reports its removal at the joint entry, since it is not sent the next one, and the report could be wrong. So a second joint entry decides the change. |
| After a confirmation, no wait at all | A scheduled snapshot during the hours of a catch-up would lose commits although the confirmation was true. The old wait stays for that newcomer, which must run when the change is requested. |
| A `confirm-disk` for every small log of an earlier release | Each reboot or first upgrade of such a cluster would need an operator. Those logs keep the earlier waits instead, and the assumption stays for changes that earlier releases made. |

## Evidence

- `VoterHistoryTest` compares the rule with a search over all rollbacks, partitions and reboots: exactly, for up to five voters with weights 0 to 3, every quorum of holders, every removal and up to six additions; and for safety along 2,000 random sequences of changes.
- The simulator snapshots all volumes before each request, and later restores the removed members and the oldest others. It used to roll back only what every past configuration tolerated, which is why it never found these losses.
  Its operator no longer confirms disks when all nodes run.
- Seeds 1362 and 1604 passed with the limit before the simulator was changed.

The first 1,000 seeds of the changed simulator had seven failures, none of a safety invariant.

| Seeds | Cause | Change |
|---|---|---|
| 481, 587, 619, 646, 967 | On a bare quorum, the limit withheld a newcomer's vote. | Intended. That phase exempts such a newcomer; the last phase, with all nodes, does not. |
| 86, 579 | A founder was silent in the moment of the founding, so the cluster began at version 1, without the limit. | The founding uses the versions that came with the promises. |

With those changes, seeds 1 to 5,000 passed. They hold only 503 rollbacks to before a change, so a temporary schedule put member changes into every seed.
From seed 10,001 it passed 2,500 seeds with 1,534 such rollbacks. With the limit disabled, one of the first 700 violated `OneOrder`. Random faults thus reach this loss rarely, and the enumeration is the stronger evidence.

Real processes grew from one member to five under load, replaced their sequencer, and resumed after a reboot of all beside an empty disk and a newcomer that had never run, without losing an acknowledged row.
Beside two members of release 0.3.0, an upgraded one refused an addition, made a reweighting and a removal, and was downgraded again.

The tests of the earlier waits first rewrote the version in a starting member's log, and 12 of 24 failed, because the store also holds a membership. They now run a cluster that really stays at the earlier version.
