# CPU of the group thread

## Problem

The group thread used 50 to 80% of a core at almost any load. In a profile at 30,000 messages/s, 67% of it was in the kernel and
7% in the protocol core's own methods: it woke for nearly every message and wrote a packet to each peer.

## Options

Five processes on one 8-core machine, group layer only, 15,000 messages/s with a barrier before each, alternating runs. The first
unpaced run overlapped other work and is left out.

| Change, by itself | Group thread, % of a core | p50, ms | p99, ms |
|---|--:|--:|--:|
| None | 55, 54 | 3.3, 3.6 | 10.5, 12.8 |
| One barrier round in flight instead of two | 57, 57, 59 | 3.5, 2.5, 2.9 | 12.7, 11.9, 11.8 |
| Barrier to the fastest quorum, hedged every 5 ms | 48, 56, 52 | 5.3, 2.2, 4.1 | 19.8, 7.9, 16.9 |
| At least 0.5 ms between iterations | 37, 38, 38 | 5.5, 4.6, 5.4 | 14.1, 10.7, 14.3 |
| At least 1 ms between iterations | 31, 28, 29 | 6.8, 6.6, 6.4 | 12.2, 13.9, 12.2 |

The expectation was that self-clocking would be enough. On a fast network it gains nothing: the round trip is CPU time, so
whatever is saved turns into more, smaller rounds. Only a timer helps. It costs 3 ms at the median and nothing at p99.

The interval therefore follows the commit rate: none up to 4,000 entries/s, so that a few sequential clients and read-only loads pay
nothing, and 1 ms from 30,000/s. Between five machines at 30,000/s, with payloads sent from the origin, the thread uses 28 to 37%.

## Route changes under load

On those machines a link misses the 45 ms silence timeout a few times per 20 s run. Tolerating 60 ms of further silence before a
hold-down, together with a longer wait before fetching, removed all hold-downs but gave no better p99 (91, 68 and 46 ms at the worst
member, against 64, 39 and 48). It delayed the handover from a lossy sequencer from 105 and 142 ms to 212 and 243 ms, so it was dropped.

The hedged barrier and the tolerant hold-down are in commit 837ea6f and were removed in 5e7e4f4.
