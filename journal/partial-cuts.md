# Partial cuts at high load

## Problem

At 17,000 transactions a second, one-way cuts, lossy links and flapping links had a blip p99 of up to 596 ms, with commit gaps of at most
40 ms. The candidates were slow rerouting, resends, an early return to the direct link, TCP's timeouts and deoptimization.

## What the traces showed

Link reports, requests for payloads, fetches, resends and pauses of the group thread were logged, beside each thread's CPU time.

- **Rerouting is not the cause.** With the group layer alone at 20,000/s between five machines, a one-way cut, lossy links and a bridge
  delayed no request by more than about 80 ms. Returning to the direct link costs at most one resend.
- **A high blip p99 mostly has no blip in it.** With five nodes and the on-sale on one 8-core VM at 3,500/s, the worst 100 ms of the second
  before a blip had a p99 of 83 to 541 ms, and the blips had 111 to 350 ms. Later in another run at the same rate, the figures were 25 to 48
  and 25 to 30 ms. A run with 1 to 3.6 cores stolen by the host had up to 1,193 ms. The runs at 17,000/s were not repeated, so this is the
  probable cause of their figures, not a proven one.
- **Deoptimization is small.** Three blips discarded at most five compiled methods on a node for reasons that came from the blip.

## Defects found

| Defect | Change | Gain, group layer only |
|---|---|---|
| With an 8 ms retransmission timeout, TCP on a lossy link falls behind without ever being silent. One such link was used for 190 ms. | Three retransmissions in a tick start the datagrams, whose gaps show the loss. | Slowest request in seven lossy faults at 24,000/s: 20 to 48 ms against 33 to 75. The machine was slower during the second series. |
| When a relay paused, the members behind it had no route, and their frames went into the cut direct link. | They keep the last route for 200 ms. | With a pause of 80 ms every 0.6 s: 3 to 11 fetches against 25 to 37. The slowest request did not measurably change. |
| A stall of 30 ms made links unstable for 500 ms, and a sequencer with such links resigned after 300 ms. | A brief stall is held down for 200 ms. | Not measured alone. |
| At a handover both sequencers referred to one payload, and the first reference consumed it. | Payloads are cached by epoch. | Saves a round trip; not measured alone. |
| After a pause, a member asked for the stale stream's payloads one gap at a time. | It fetches instead once it is 8,192 entries behind. | First commit after a 3 s pause: 191 and 315 ms against 419 and 314. |
| The highest id became the sequencer even while it served the backlog of its own blip. | Members that were recently behind or paused go last. | Not measured. |

All runs used BBR. The repair's new start, which mirrors 16 KiB until it sees a gap, has not been measured with CUBIC.

## The on-sale, before and after

**These changes gave no measurable gain in blip p99.** Five nodes and the client shared one 8-core VM at 2,200/s, which lost about one core to
its host and saturated near 3,000/s. Each run had five blips of 1.9 s on the sequencer, in this order. The builds alternated, and the newer one has
many unrelated changes.

| Blip p99, ms | `c761dfd` | After |
|---|---|---|
| Worst 100 ms of the second before the first blip | 162, 264, 129 | 377, 289, 352 |
| One-way cut | 161, 195, 124 | 980, 345, 631 |
| Lossy links | 214, 129, 82 | 92, 126, 182 |
| Chain | 169, 141, 159 | 114, 201, 282 |
| Inbound cut | 134, 79, 82 | 104, 70, 126 |
| Flapping links | 93, 68, 83 | 124, 101, 73 |

The first blip was worse in all three runs, and so was the time before it, while the nodes were still compiling. The runs do not separate the
fault from its position. The difference [did not reproduce on three other VMs](first-blip.md).

## A chain of nine under load

On nine separate machines at 14,400 transactions a second, all eight chains missed the target, with a blip p99 of 252 to 4,460 ms, while the
p99 before them was 87 to 369. So not every high figure is the machine's. `SimulatedRelayLoadTest` reproduces it: 18 MB/s of writesets, and links
with 4 ms of delay. The table gives the slowest transaction of a 2.2 s chain in ms, and the MiB that were fetched.

| Variant | Links of 23 MB/s | 28 MB/s |
|---|--:|--:|
| Before | 2,373; 122 | 2,265; 64 |
| Fetch from direct neighbors first | 2,319; 137 | 2,128; 127 |
| Wait five times as long for a relayed stream before fetching | 2,899; 112 | 2,694; 45 |
| Both, and one fetch at a time through a relay | 2,976; 92 | 2,804; 65 |
| Both, and any source's reply counts as progress | 2,790; 96 | 2,728; 58 |
| **Multicast the sequencer's queued frames** (`d93f8b04`) | 368; 6 | 312; 5 |
| That, and direct neighbors first | 354; 4 | 322; 7 |
| That, and the longer wait | 419; 5 | 559; 5 |

The wrong guess was that duplicate fetches caused the congestion; they were its result. The sequencer multicast a frame only to members
without a queue. The burst after a handover filled one link, after which each of the four members behind it got a copy of its own, so the link
never drained. Five members, or links of 40 MB/s, did not show it. The variants for fetches were not committed.

Twice in the same run the deposed sequencer alone stalled until its one-way cut or lossy links ended, for 10 and 4 s. Both times its only
good link led to the same slow machine. The simulator does not reproduce that, even with a 200 ms outage of the link, and the cause is unknown.

## Back-pressure at relays

A sender sees only its first hop, and a relay's queue grows to 16 MiB and then drops packets. That was the suspect for the stall above. It was
reproduced in the simulator with the load of `SimulatedRelayLoadTest`, 18 MB/s and 3,000 entries/s. The sequencer keeps one link, whose inbound
direction is slow, and its relay pauses for 200 ms. The other links have 200 MB/s.

In the experiment, a relay told its neighbors which of its paths were full. The table gives the slowest transaction in ms, and the member's lag in
entries after 3.2 s. The simulated queue had no limit.

| Who waits for a relay's full path | 15 MB/s | 20 MB/s | 22 MB/s |
|---|--:|--:|--:|
| Nobody, as before | 3,330; 2,435 | 1,698; 331 | 1,185; 16 |
| Fetches, payload replies and the stream | | 2,526; 3,921 | 1,579; 2,206 |
| Fetches and payload replies | 3,714; 8,998 | 1,534; 87 | 1,138; 15 |
| Those, the stream and the origins' multicasts | 3,272; 4,081 | 1,759; 914 | 1,276; 0 |
| Fetches, replies and multicasts | 3,313; 4,184 | 1,790; 1,036 | 1,236; 0 |

The last variant, which is the commit "Signal a relay's full paths to the senders", was run again with the queue limited to 16 MiB, for 5 s. These are
the slowest transaction and the seqno that the member reached, of about 15,700.

| | 6 MB/s | 12 MB/s | 19 MB/s |
|---|--:|--:|--:|
| Without | 6,989; 941 | 5,821; 7,877 | 1,838; 15,636 |
| With | 5,758; 1,669 | 5,085; 6,391 | 2,435; 13,329 |

So a stall until the fault ends appears whenever the one remaining link is slower than the load, with or without back-pressure: the member cannot
reach the position of any barrier. That fits the slow machine in the real runs, but was not confirmed on one. Back-pressure made a link that can just carry the load
worse, probably because a skipped payload has to be requested, and the reply then waits too. It was removed. A full queue now logs a warning.
Each figure is one deterministic run.

## Duplicates on a full link

Through routers on five machines at 20,000/s, cuts aimed at the sequencer had a blip p99 of 569 to 1,221 ms, against 283 for a pause. `LoadedGroup` models that in
virtual time: 25 MB/s of writesets, a 3 ms round trip, TCP's window and the real queue limits, CPU time per byte, an applier at 60%, and four exponential stalls of each group
thread a second. New requests avoid a member whose barriers are late, but running ones do not move. The group before and after is `68cca46a` and `5ce2c67d`.

With links of 50 MB/s the old code met the target in all but a star. With 30 MB/s, a one-way cut reached 1,360 ms and a chain 735. **The outbound, inbound and zone figures did not
reproduce**: in the model they cost little more than a pause, as they did on the machines at 12,000/s, the zone excepted. The guess that detection or the election is slow was wrong: commit gaps
averaged 37 to 70 ms. A link with 5 MB/s to spare needs half a second for each 100 ms of data that crosses it twice, and a trace of bytes by message type showed four such sources.

| Duplicate | Change |
|---|---|
| After a handover, each origin sent its whole window to everyone again: 2.8 MB at once on one link | The sequencer orders from its log and its cache. A repetition goes only to followers whose path has changed. |
| An origin behind relays sent to the sequencer, which sent the data back along the same links | Any healthy origin with a stable link multicasts. |
| Members of a chain each fetched the same entries across the same link | They ask their neighbors first. |
| Fetches timed out behind the stream in a relay's queue, and were repeated | A member 100 ms behind refuses the stream. Its window follows the delay, and its timeouts wait for older data to drain. |

Blip p99 in ms of a 1.5 s fault on the sequencer and the 1.5 s after it, as the mean and the worst of 20 seeds. That window is shorter than the target's.

| Fault | 50 MB/s, stalls of 10 ms: before | After | 30 MB/s, stalls of 15 ms: before | After |
|---|--:|--:|--:|--:|
| None | 70; 110 | 59; 77 | 110; 198 | 106; 145 |
| Pause | 96; 152 | 91; 124 | 134; 174 | 125; 237 |
| Zone isolation | 119; 199 | 114; 157 | 164; 201 | 152; 264 |
| Outbound cut | 99; 147 | 95; 134 | 153; 269 | 120; 192 |
| Inbound cut | 107; 156 | 95; 133 | 145; 203 | 127; 149 |
| One-way cut | 97; 161 | 94; 165 | 260; 1,360 | 140; 229 |
| Star | 195; 292 | 111; 211 | 296; 557 | 173; 581 |
| Chain | 114; 145 | 112; 159 | 312; 735 | 303; 1,231 |
| Bridge | 76; 118 | 77; 108 | 126; 261 | 120; 182 |
| Star around a follower | 315; 768 | 149; 388 | 462; 1,048 | 248; 746 |
| Chain from a follower | 110; 148 | 102; 139 | 219; 424 | 232; 669 |

The steps, with links of 30 MB/s and 12 seeds, whose means vary by about 50 ms; and alone, on a chain of nine with 39 MB/s and no stalls.

| Cumulative | One-way cut | Chain | | Alone | Chain of nine |
|---|--:|--:|---|---|--:|
| Before | 233 | 350 | | Before | 150 |
| Relayed origins multicast | 286 | 346 | | Relayed origins multicast | 128 |
| Order from the cache | 245 | 396 | | Order from the cache, repeat to the sequencer only | 146 |
| Repeat to the sequencer only | 167 | 582 | | Neighbors first | 192 |
| Refuse the stream; neighbors first | 186 | 303 | | Refuse the stream | 147 |
| Delay window; resign after 100 ms, not 300 | 157 | 231 | | Resign after 100 ms | 171 |

What failed:

- **Refusing the stream without asking neighbors first** made the chain worse, 471 to 650 ms, because fetches are not multicast. A mere preference for neighbors was not enough.
- **Repeating to the sequencer only** looked good on five members, but with the rest it took the chain of nine to 294 ms and `SimulatedRelayLoadTest` to 1 s. The cut had lost the payloads for
  the followers too, and each asked for its own copy. With the final rule that chain takes 158 ms.
- **Neighbors first only when behind** gave 131 ms on the chain of nine and 479 on the chain of five.
- **Fetch timeouts that grow with the lag** starved members on a network with 3% loss; the random simulation's seed 719 found it.
- A delay target of 20 ms for fetches instead of 50 gained nothing after a 3 s pause: 68 against 62 ms, and 87 before any change.

In the table's worst chain, a member waited only 100 ms for its relay to catch up, then fetched through it and starved it of the link. A wait of 300 ms takes that row to 275; 719, and the chain
from a follower to 225; 639. A wait of 1 s gains no more. **So a chain with little spare bandwidth still misses the target, and is hardly better than before.**

### The relay's queue

Flow control by the receiver replaces the back-pressure of the previous section, and needs no new message: 0.1.0 already honors `acceptingStream`. With one link of 12 MB/s left, the relay's
queue reached its limit of 16 MiB in all four seeds, and in 3 s the member fell 42,000 to 51,000 entries behind, of 60,000. The queue now peaks at 3.0 to 3.5 MB. `LoadedBlipTest` requires
80% of the link's speed. The switch wastes the payloads that were in flight, about 4,000 entries once.

### Real processes

Five nodes and the client shared 12 cores of a busy machine at 1,000/s, after 12 s of warm-up, with 1.9 s faults on the sequencer in this order. No link was near its capacity, so this
could only show a regression. Each fault cost one handover and no failed request. **In this single pair the new code was slower**; one pair does not separate that from the machine's noise.

| Blip p99; commit gap, ms | Outbound cut | One-way cut | Chain | Lossy node | Flapping links |
|---|---|---|---|---|---|
| Before | 190; 109 | 19; 54 | 21; 71 | 16; 44 | 23; 46 |
| After | 488; 101 | 54; 63 | 50; 80 | 24; 55 | 21; 46 |
