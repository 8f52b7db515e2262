# Claims stay in the log

## Problem

A lock request is a log entry. With a one-way delay `d` and an fsync `f`, five members answer it after `3d + f`, and each of them maintains the table. Two designs promised less:

| Design | What it would save | What it would need |
|---|---|---|
| The sequencer decides, and a quorum remembers the request's bytes in memory | `d + f`, and four of five tables | A second protocol for handovers. The sequencer checks writesets against the locks. Other nodes lose their copy, which `SKIP LOCKED`, foreign key checks and hot counters read without a message. |
| Lock entries are ordered in the log, but acknowledged without an fsync | `f` | A rule for an entry that was applied and then lost. The witness would take a restarted member for a rolled-back disk. |

## Prototypes

Both were built unsafely, to bound the gain: see the commit "Prototype claims without an fsync, and claims outside the log", which the next one removes.

- **Unsynced.** A member acknowledges the lock entries that directly follow its durable position.
- **Sequencer.** A request costs a read barrier, and only its own node applies it. Together the nodes do the work of one table. Locks do not exclude across nodes, and no writeset is rejected for one.

The on-sale in a closed loop, with direct connections to five nodes of 4 cores, 2 ms apart, on one 32-core machine. The modes alternated every 3.7 s within a run. Each cell has the mean and the range of
six intervals from three runs, in transactions per second. The load generator verified every run.

| Connections | Added to each fsync | Log | Unsynced | Sequencer |
|--:|--:|--:|--:|--:|
| 160 | 0 | 2,758 (2,603 to 2,889) | 2,817 (2,700 to 2,888) | 2,559 (2,435 to 2,630) |
| 160 | 1 ms | 2,610 (2,468 to 2,713) | 2,593 (2,319 to 2,760) | 2,484 (2,292 to 2,567) |
| 3,500 | 0 | 14,502 (9,903 to 19,456) | 13,379 (9,551 to 19,892) | 15,695 (11,326 to 21,513) |
| 3,500 | 1 ms | 15,758 (12,773 to 20,098) | 14,777 (10,426 to 19,707) | 16,176 (12,955 to 21,207) |

The host withheld CPU in two of the runs with 3,500 connections. In the third, over both delays:

| | Log | Unsynced | Sequencer |
|---|--:|--:|--:|
| Transactions/s | 19,410 | 19,487 | 20,855 |
| Apply thread, µs a transaction | 17.4 | 17.5 | 12.8 |

## Why

- **Unsynced entries gain nothing.** Delivery is in order, and at 2,700 commits a second nearly every lock entry follows a writeset that is still being synced. It could help only an idle cluster.
- **The guess that a claim would get faster was wrong.** A grant is also a read barrier, since the statement must see the commits that precede it. The barrier waits for the same entries in flight, and
  behind the two rounds that are under way. The prototype was 5 to 7% slower with few connections.
- The prototype does not bound a sequencer that names the last commit of each claimed row, so that the origin need not wait for others. By arithmetic that saves `d + f` on each claim: at most 4 ms for two claims
  at these delays, of the 58 ms that a connection spends on a transaction and its reads.
- **At saturation the sequencer design gains 7%**, all of it CPU of the table. It does not lower the serial limit, because the sequencer would still do all of that work, on the busiest node.
  The prototype spreads it evenly, and so flatters the design.

A cheaper table gets part of those 7% with no new protocol; see [the lock table](lock-table.md).
