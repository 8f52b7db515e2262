# The read barrier

## Problem

After its quorum round, a read waits until the node has applied everything up to the barrier, although those writesets
seldom touch its keys. Reads are 200,000 of the 230,000 requests per second at peak.

## Options

- **Plain.** Wait for the snapshot that contains the barrier's seqno.
- **Key-aware** (`22f816a`, removed by `ab5d848`). An autocommit query waits only until that seqno is certified, and reads the
  previous snapshot. It checks each key and range against the certification window, and restarts on a hit. A transaction of
  several statements cannot do this: a later hit could force a snapshot that contradicts its earlier reads, and a
  read-only transaction must never abort.

Three nodes and the load generator on one 8-core VM, the on-sale at 1,500 writes and 10,000 reads per second, alternating
runs. All runs passed verification.

| Barrier | Read p50, ms | Write p50, ms | Read p99, ms | Server CPU, s |
|---|---|---|---|---|
| Plain | 1.2 / 2.3 / 4.1 | 4.1 / 8.3 / 13.9 | 92 / 73 / 134 | 94 / 105 / 103 |
| Key-aware | 2.3 / 3.6 / 4.6 | 8.2 / 12.6 / 16.4 | 52 / 100 / 392 | 104 / 104 / 110 |

The machine became slower from run to run, which the writes show, since both variants treat them alike. The ratio of read
to write p50 removes that drift, and is 0.28 to 0.29 in all six runs. A gain of a few percent would not have been visible.

## Decision

Plain. The variant saves only the store's write of one batch, while the quorum round and the wait for the commit remain.
Every read path had to know about it, and one that forgot would serve stale data. Checking writesets that are received
but not yet committed could also save the wait for the commit. That needs a second index fed by the group, and was not built.

At saturation the gain is no larger: [skipping the wait for apply altogether](capacity-roofline.md#the-waits-at-saturation) gives 1 to 2%.

## No barrier for an autocommit write

An autocommit write paid a barrier and then a commit. If its writeset contains all of its reads, certification proves that none changed
before its seqno, which lies between the request and the reply. The barrier adds nothing then. What needed care:

- Below `SERIALIZABLE`, plain reads have to be certified too. The first version forgot that, and its test failed.
- Privileges and table locks are read from a cached catalog, so the writeset reads the whole catalog as one range.
- An error, or zero changed rows, has no writeset. It waits for a barrier and validates its reads. Executing it again instead would
  consume a second `AUTO_INCREMENT` value.
- A node that is cut off would send every write into an unknown outcome, where a barrier ends in error 1047, and one that is catching up would
  send doomed writesets. So a node skips the barrier only within 100 ms of the start of a commit that succeeded.

The remaining figures are from five nodes on 4 cores of one VM, with all clients on one node and a switch that changed every few seconds.

| `oltp_update_non_index`, transactions/s | With the barrier | Without |
|---|---|---|
| 1 connection | 548 / 629 / 586 / 667 | 766 / 817 / 702 / 801 |
| 32 connections | 7,651 / 8,586 / 8,672 / 8,529 | 13,339 / 12,926 / 11,711 / 11,731 |

## The cost of rounds in a read-only load

Of the 60 µs of an `oltp_point_select` query with 64 connections, the five group threads took 24 and the event loops 25, of which the store was about 1.
The load is bound by latency: 64, 128 and 256 connections gave 54,500, 74,000 and 99,900 queries/s (one run each).

| Change, 64 connections | Queries/s, thousands | CPU of group threads relative to event loops |
|---|---|---|
| None | 53 / 60 / 80 | 0.88 / 0.92 / 0.93 |
| Ask the fastest quorum, and all peers every 5 ms | 61 / 68 / 77 | 0.64 / 0.62 / 0.59 |
| One round in flight | 68 / 66 / 78 | 0.83 / 0.88 / 0.82 |
| Both | 74 / 89 / 85 | 0.54 / 0.54 / 0.52 |
| Start a round after the loop's poll | 80 / 94 / 73 | 0.72 / 0.77 / 0.81 |
| That and the fastest quorum | 61 / 95 / 67 | 0.60 / 0.56 / 0.62 |

The fastest quorum is used, but only while nothing commits: [with writes it gained nothing](group-batching.md), since every peer gets
packets anyway. Whole builds then gave 73 / 69 / 70 thousand against 71 / 77 / 67, so the saved CPU did not show as throughput there. The later start
adds nothing to it. One round in flight should lengthen the wait on a real network, was not measured on one, and was not adopted.

## The lowest quorum of replies

The target was the highest position of all replies so far, often an entry that was not committed yet. Any quorum is a proof, so a
round now waits for the quorum with the lowest positions. The median read of the on-sale took 0.9 ms against 1.0 at 1,500 writes/s, and 4.3
against 5.1 at 5,000 (ten samples each, in random order). That is within the noise. Four earlier pairs of runs in fixed order had the
opposite sign, 0.8 to 1.0 against 0.7 to 0.8. It stays because, for the same replies, its target is never later.

## A round in each iteration

At most two rounds were in flight, and each kept its slot until its entries were committed. A read therefore waited for up to half a round before its own began, and twice for a stalled peer.
Now one requested round collects reads until the group thread starts it, which it does in every paced iteration, since that sends to all peers anyway. Otherwise it starts one every 5 ms beyond the two.

| Longest wait for the start of a round, mean in ms; five nodes, 2 ms apart, three runs | Two rounds | Now |
|---|--:|--:|
| 11,000 transactions/s | 1.6 / 1.6 / 1.6 | 0.5 / 0.5 / 0.5 |
| Saturated | 2.5 / 2.1 / 2.2 | 1.3 / 1.2 / 1.2 |

The other stages and the group thread's CPU did not change. On saturated separate machines that wait fell from 3.6 to 1.3 ms, between two builds that differ in much else.

Not built: a lower target, from the acknowledgements that a quorum has disclosed to the members outside it. With a zone down it would spare a read the slow members' fsync, but
heartbeats and restarts would have to track each disclosure, and a mistake is a stale read.
