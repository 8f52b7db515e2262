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
| 1 | The final phase stopped a newcomer 28 ms before it got its vote, which left the new voters without a quorum. | The phase was changed to stop no node that awaits a vote. The review below narrowed that. |

After the fixes, seeds 100,000 to 199,999 passed at commit b0482db: 697,000 simulated seconds, in 3 minutes on 52 cores.

## Review of three tests that changed after failing

The narrower exemption that this review introduced (`d1289f4`) was in turn reviewed independently.

An independent review compared each test with its promise, and ran it against a defect that it should find.

| Change | Defect | Result | Verdict |
|---|---|---|---|
| A star moves the sequencer to its center | No relaying | Fails: latency 8.5 s | Stricter than the promise: exactly one handover where two are allowed, no view change, no error, 160 ms on every node |
| | Fitness ignores links | Fails: no handover | |
| The divergent-log test waits for a store flush | The divergent log is kept | Fails: different entries at seqno 822 | As strict as before. The wait only prepares the case, and the test still asserts the log reset. It currently passes without the wait too. |
| The bare-quorum phase stops no newcomer | An absent newcomer keeps the others from getting a vote | **0 of 6,000 seeds fail** | Too weak, and replaced |

The third change, made for one seed in 100,000, had hidden the first bug that the simulator ever found. The phase now stops
newcomers again. It skips its progress check only if it stopped one and, within 200 ms, a voter set without a running quorum was
appended. The same defect then fails 15 of 6,000 seeds. Without the defect seeds 1 to 104,000 pass, three of them by the exemption.

The exempt case is a real limit, and not only the simulator's mistake. Newcomers get their votes as they catch up, so the voters
pass through sets that the operator never configured. A newcomer that stops just before its vote counts in such a set, and with
other members down, commits can wait although a majority of the old and of the new configuration runs. No data is lost.

The star test's earlier form was never committed, so only its present form was judged. No test held a partial cut for the promised
60 s. Star, chain, bridge and one-way cut now do, each aimed at the sequencer and at another member.

## After the changes to failure detection and handovers

Seeds 7,000,000 to 7,099,999 passed at `a19523d`: 697,000 simulated seconds. The simulator has no sockets, so it does not cover
the repair datagrams or the connections of full copies. The history check does.

`2bf67a7` stops the load before the divergent-log test isolates its node. An independent review put the defect back: the test
still fails, with different entries at seqno 781.
