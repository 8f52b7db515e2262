# Where a transaction's time goes between zones

## Problem

At a round trip of 2 ms with 32 connections a node, the on-sale should reach twice Galera's rate. It had 2,860 a second against 2,890, with half of the cores idle. **The target is missed, and pacing cannot reach it.**
Those runs had [only 24 connections](bugs/load-generator-opens-too-few-connections.md), so a transaction and its 6.7 reads took 42 ms.

## Method

The commit "Switch the pacing of rounds and lock requests during a run", which the next one removes, changed the variant on all nodes every 0.5 s, in random order. Five nodes and the client shared 10 cores of a VM under `blipdb emulate`.
That is too few for 32 connections, so the on-sale at 2 ms had 8. Cells are thousands of statements a second in the three thirds of one run, and then the mean ratio to the first row with its standard error, from 15 or 18 slices each.

## Where the time goes

The on-sale at 2 ms, about 900 transactions a second. Means in ms.

| Wait | Floor | Before | Now |
|---|--:|--:|--:|
| A read: until its round starts, for the round's first read | 0 | 0.77 | 0.12 |
| The round: two emulated hops and the wake-ups of group threads | 2 | 2.61 | 2.60 |
| Commit and apply of the target; waking the event loop | 0 | 0.08; 0.12 | 0.09; 0.12 |
| A lock request: batching | 0 | 0.34 | 0.37 |
| Its order, or a writeset's: three hops, or two on the sequencer | 2.8 and a sync | 4.25 | 4.30 |
| Of that, from an append until it is durable; the sync alone | | 0.49; 0.28 | 0.56; 0.29 |
| Apply; waking the event loop | 0 | 0.10; 0.12 | 0.10; 0.12 |

A write has 2.43 awaited lock requests and a commit, and took about 17 ms. A read took about 3.6. A hop of a nominal 1 ms takes 1.3, of which the emulator's share was not measured.
**Wrong guesses:** that a read waits for a late commit position (0.05 ms), or for the sync in progress.

## Options

| Change, by itself | Only reads, 2 ms, 6 connections | On-sale, 2 ms, 8 | Only reads, loopback, 32, saturated | On-sale, loopback, 128, saturated |
|---|---|---|---|---|
| None: two rounds in flight | 8.0 / 8.4 / 8.4 | 11.5 / 12.6 / 11.9 | 109 / 97 / 108 | 107 / 94 / 89 |
| One for each 0.5 ms of the mean round | 9.8 / 9.8 / 10.1: 1.20 ± 0.01 | 12.8 / 13.9 / 13.0: 1.11 ± 0.01 | 112 / 92 / 103: 0.98 ± 0.03 | 101 / 96 / 86: 0.98 ± 0.05 |
| **One for each 0.3 ms** | 10.7 / 11.0 / 11.0: 1.32 ± 0.01 | 12.6 / 13.6 / 13.1: 1.10 ± 0.01 | 107 / 79 / 105: 0.92 ± 0.04 | 97 / 105 / 83: 0.99 ± 0.04 |
| No limit | | | 93 / 92 / 97: 0.91 ± 0.04 | |
| Lock commands are not batched for 1 ms | | 12.1 / 12.9 / 12.3: 1.04 ± 0.01 | | 100 / 95 / 90: 1.00 ± 0.04 |
| Always paced at 0.25 ms, with a round in each iteration | | 12.0 / 12.7 / 12.3: 1.03 ± 0.01 | | |

On loopback a round of the read-only load took 0.34 ms, so the first three rows all had a limit of two and about 20,000 rounds a second. Their differences show the noise, from other work on the machine. Without a limit there were 27,600.
The chosen rule doubles the rounds of the read-only load at 2 ms, which took 1.1 cores more for the five nodes and the client. In two earlier runs at 2 ms on cores that other work kept busy, the wait fell alike and the rate did not change measurably.

A minimum time between two starts shortened the wait as much, but needs a precise clock and a timer in the protocol. Unbatched lock commands made 4.4 times as many lock entries at saturation, which this noise cannot price, so the batching stays.
A replica keeps the limit of two, since its rounds load its upstream and that was not measured.

## What stands in the way

| Limit | Measurement |
|---|---|
| The hops | 6.7 reads of 2 ms and 3.4 orders of 3.1 take 24 ms. Twice Galera's 3,200 to 3,800 a second leaves 160 connections 21 to 25 ms. Each read crosses zones in both systems. |
| The new rule applies only while the loop is unpaced | From 4,000 entries a second, or about 1,000 on-sale transactions, a round already starts in each iteration. **The comparison's interactive on-sale should therefore not gain.** Procedures are below that rate, and were not measured. |
| Pacing | At 0.25 ms it adds 0.25 ms to a round and 0.5 to an order. The comparison's rate is paced at about 0.2 ms, so it pays roughly 3 of its 42 ms for [less CPU](ordinary-pools.md). |

The comparison's write p99 of 58 ms was not reproduced, and its cause is unknown. Here it was 25 to 36 ms in a warm second, with a median of 17. One transaction in a thousand waited for a row lock, and 0.06% of the orders took over 15 ms.
The whole run had 80 ms, with the minute in which the JVMs were still compiling.
