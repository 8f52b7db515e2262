# Who sends the payloads

## Problem

At 30,000 writesets/s a sequencer that relays payloads sends 134 MB/s, of the 190 MiB/s that a test machine can send. That leaves
little to drain a backlog with, and nine members would not fit.

## Options

Five 4-core machines, 2 ms round trip, 67 MiB/s a link. Group layer only, with a barrier before each broadcast, 30,000 real
on-sale writesets/s (1,086 bytes on average), loop pacing on. Three alternating runs; p99 is the mean over 7 s of the per-second
p99 at the worst member.

| Design | Sequencer sends, MB/s | Follower sends | p99, ms | Sequencer's group thread, % of a core |
|---|--:|--:|--:|--:|
| Through the sequencer | 134, 130, 134 | 7 | 90, 136, 48 | 42, 46, 40 |
| The same with LZ4 on the stream | 64 (fell behind), 87, 87 | 7 | 247, 27, 64 | 69, 41, 48 |
| From the origin; the sequencer streams headers | 30, 30, 30 | 27 | 29, 29, 29 | 31, 31, 28 |

Sending from the origin wins. LZ4 saves 35% of the bytes, but on the busiest thread, and at 7 MB/s a link it has nothing left to
buy. It is in commit 837ea6f and was removed in 5e7e4f4.

The guess was that fan-out would lose, since an origin makes four writes instead of one. On loopback, where bandwidth is free, it
does cost a little: unpaced at 15,000/s, p50 was 4.3, 4.2 and 3.9 ms against 3.3 and 3.6 ms.

## The cost in faults

Every link now carries data that others wait for, so an impaired origin could slow everyone. Such an origin therefore falls back to
the relay. Five processes on one 8-core machine at 12,000/s, 3 s faults, one run each; the slowest message on the other members,
in ms:

| Fault | Through the sequencer | From the origin |
|---|--:|--:|
| Sequencer isolated | 104 | 113 |
| Member isolated | 58 | 26 |
| Member starved | 18 | 13 |
| 30% loss on all links from a member | 19 | 33 |
| 30% loss on two links from a member | 20 | 160 |
| 30% loss on two links from the sequencer | 73 | 81 |

A bad link between two followers is the price: it now delays its receiver until the route changes.

## The final design

The same two setups, at commit b0482db. The slowest message on the other members, in ms, on four machines:

| Fault | Runs |
|---|--:|
| Sequencer paused | 110, 133, 112, 107 |
| Sequencer isolated | 114, 134, 122, 106 |
| Sequencer starved | 113, 160, 107, 116 |
| 30% loss on all links from the sequencer | 147, 112, 169, 118 |
| Star around a follower | 72, 90, 78, 79 |
| 30% loss on two links from a member | 50, 51, 59, 57 |

Offered 100,000 writesets/s, the five machines delivered about 58,000/s in both runs, with one and four handovers. Links then miss the
silence timeout constantly, and members fall back to relays and fetches, so one member sent up to 165 MB/s. See [overload.md](overload.md).

## Chains and congested links

A chain was the worst fault at high load, for three reasons.

| Cause | Change |
|---|---|
| A relay forwarded one copy per destination, up to nine origins' worth on a link instead of five | A multicast follows a tree |
| A payload that was 20 ms late made the member fetch all entries of its chunk, and a stream that was 20 ms late made it fetch the log's end. On a congested link these duplicates kept the stream late for good: members were fetching half of all entries. | A member asks the sequencer for the one origin's payloads only, and waits 100 ms for a stream whose route has not changed. An origin no longer skips a follower whose link is full. |
| The sequencer stayed at or next to an end | It resigns to the middle |

These were not measured separately. Five machines, group layer only, a 3 s chain with the sequencer at an end; the slowest request in ms:

| Rate | Before | After |
|---|--:|--:|
| 12,000/s | 305 | 90, 163 |
| 20,000/s | 136, 2,506, 2,023 | 514, 127, 200, 126 |

Each link of a chain must carry the whole stream, and one of these machines relayed little more than the 22 MB/s of that rate. In
the run with 136 ms it was at an end. `TCP_NOTSENT_LOWAT` of 128 KiB on bulk connections made it worse (1,531 and 188 ms), so they have 1 MiB.

A returning origin's backlog delays other origins by up to its window. A window of 768 KiB instead of 2 MiB made no measurable
difference (45 to 524 ms after a heal, against 81 to 376 ms), so it stays.
