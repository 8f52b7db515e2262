# Making the simulator notice

## Problem

The first 1,500 seeds found one protocol bug: an absent newcomer kept other newcomers from getting a vote. The next 8,000 were
clean. That could mean a correct protocol or a blind simulator, so 16 single-line defects were put into the core, one at a time.

## Results

"Outcomes" are the invariants on deliveries, reads and stores. "Disks" adds invariants that watch what each incarnation has synced,
plus stalled bulk traffic, fast clocks, delayed commits and more faults at protocol steps. A sweep stops at about 20 failures.

| Defect | Failing seeds, outcomes only | With disks |
|---|--:|--:|
| Barrier accepts the previous round's reply | 22 of 39 | |
| No deduplication | 21 of 75 | |
| Commit counts acknowledgements of any epoch | 21 of 179 | |
| Candidate ignores better logs | 17 of 1,500 | 20 of 279 |
| Restart inside a fragmented message | 12 of 1,500 | |
| Any incarnation may vote | 3 of 1,500 | 21 of 50 |
| Copy from a worse log | 1 of 1,500 | 2 of 1,500 |
| Change membership before the last change commits | 1 of 1,500 | 0 of 1,500 |
| Acknowledge an older epoch after a newer promise | 0 of 1,500 | 20 of 127 |
| Count a promise before its fsync | 0 of 1,500 | 22 of 32 |
| Start an epoch before the own promise is synced | 0 of 1,500 | 20 of 44 |
| No joint membership | 0 of 1,500 | 21 of 50 |
| Barrier trusts an outdated quorum | 0 of 1,500 | scripted test |
| Keep a divergent log behind the store | 0 of 1,500 | 0 of 1,500; scripted test |
| No rollback detection | 0 of 1,500 | scripted test |
| No session check at delivery | 0 of 1,500 | not caught: the sequencer makes the same check |

Half of the defects survived outcome checks, because turning one into a lost commit takes three or four well-timed faults in a
row. Checking the protocol's own safety conditions, from below the core, finds the same defects within a few seeds. Harsher
faults did little by themselves: log truncations rose only from 0.28 to 0.36 a seed.

The first scripted test for the outdated quorum passed with the defect in place, because its reads started their rounds too late.
Each scripted test in the table was therefore run against its defect.

## The first 100,000 seeds

Five failed, all on progress and none on safety.

| Seeds | Cause | Fix |
|--:|---|---|
| 2 | On a 5 MB/s link the queue outlasted the resend timeout, so an origin kept the link full of duplicates. | The origin sends a header as a probe, and resends only when the sequencer reports a gap. |
| 2 | A donor unpinned its log when the joiner entered the view, which precedes catching up. The joiner needed one full copy after another. | The pin holds until the joiner has passed the donor's last flush. |
| 1 | The final phase stopped a newcomer 28 ms before it got its vote, which left the new voters without a quorum. | The simulator was wrong: that is a majority failure. It no longer stops nodes that await a vote. |

After the fixes, seeds 100,000 to 199,999 passed at commit b0482db: 697,000 simulated seconds, in 3 minutes on 52 cores.
