# Serving a catch-up without delaying live traffic

## Problem

In the second after an 8 s gap, the followers started half as many barrier rounds ([group-batching.md](group-batching.md#what-stands-in-the-way)). A returning member keeps up to 24 fetches of 192 KiB outstanding, and a source
answered all that it had in one iteration. Each takes about a millisecond to encode, compress and encrypt, and a commit passes through five iterations.
[Pacing at the receiver](overload.md) had gained nothing: its target of 50 ms allows such iterations.

## Options

`LoadedGroup` with links of 400 MB/s, after 8 s at 20,000 writesets a second; two seeds. Latencies are those of the unaffected members in the first second after the heal, in ms. Their p50 before it was 13 to 15.

| Replies in an iteration | One member: p50 | p99 | Its log is complete, s | Two members: p50 | p99 | Complete |
|---|--:|--:|--:|--:|--:|--:|
| All | 24, 24 | 50, 59 | 1.7, 1.7 | 83, 84 | 133, 132 | 2.0, 2.0 |
| **One** | 16, 15 | 23, 21 | 1.6, 1.6 | 19, 19 | 29, 27 | 2.2, 2.2 |
| One of half the size | 14, 14 | 18, 17 | 1.6, 1.6 | 15, 15 | 21, 22 | 2.4, 2.5 |

Five 8-core machines at 18,000/s, with six outages of a zone for each variant, in turn. The ratios compare the 2 s after the heal with the outage's last 5 s on the remaining nodes.
Recovery lasts until the returning members have applied all but 6,000 entries. Cells have the median and the range.

| Replies in an iteration | Barrier rounds a second | Time to order a commit | Recovery, s |
|---|---|---|---|
| All | 0.81; 0.56 to 0.89 | 1.33; 0.55 to 1.72 | 3.2; 2.5 to 6.5 |
| **One** | 0.89; 0.73 to 0.94 | 1.15; 0.94 to 1.42 | 2.5; 2.5 to 5.5 |
| One of half the size | 0.90; 0.80 to 0.99 | 1.05; 0.77 to 1.46 | 3.5; 3.0 to 4.0 |

The machines agree with the model in direction, but their ranges overlap, and the zone of one node came up more often for the second row. Half the size may lengthen the recovery, which is bound by apply otherwise, so it was not chosen.

In an idle cluster of three nodes on four busy cores, a catch-up of 660 MB took 9.4 and 11.3 s before, and 9.6 and 9.4 s after.

The limit is in bytes, so that short replies share an iteration, and a read from the disk counts when it starts. The rate of a catch-up now depends on that of the iterations: with an interval of 2 ms, one source sends at most 96 MB/s.
