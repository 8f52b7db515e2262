# Event loops that waited for each other

## Question

A transaction costs one saturated event loop 150 to 190 µs on a single node, and 293 on five machines, where 1.5 cores of each stay idle. What is the difference? Those nodes apply ten times as many
transactions, and their hosts preempt them, so only separate machines show what the loops pay for sharing state.

## What the profile showed

Five 8-core machines in a closed loop at about 22,000 transactions a second. [Earlier profiles](query-batches.md) sampled CPU time, in which monitors and the lock table's read lock are 5% of the loops. This one also sampled
wall-clock time, for 12 s on the four nodes that served.

| Share of the thread's time | Before | After, on other machines |
|---|--:|--:|
| Event loops: blocked on a monitor of the lock manager | 23% | Under 0.2% |
| Event loops: parked for the lock table's read lock | 6% | 2% |
| Event loops: in `epoll` | 19% | 34% |
| The write thread, which publishes each batch: blocked on either | 10% | 0.4% |
| The apply thread: parked behind a reader of the table | 6% | 4% |

One monitor guarded the requests of all transactions. It was held for microseconds, but its holder could be preempted, or be parked for the table's read lock, or be the tick that traverses the table. All six loops then queued,
and each had to be woken and find a core before it woke the next.

## Changes

| Change | Rejected alternative |
|---|---|
| **A monitor for each transaction.** A batch's results are grouped by transaction, so each still sees its ended commands and their events at once. The outbox is a lock-free queue, and whoever finds no sender sends. | A queue of operations for one thread: a statement needs its request's effects at once. Holding the monitors of a whole batch: a commit that meets its weak lock's grant would wait for the batch. |
| **A transaction reads its own locks from a snapshot**, which the applier creates after each local command and invalidates at any change. The test for room reads the two counters without a lock. | A write lock for each command instead of each entry: the applier takes the next one at once, so readers would still find no gap. |
| **The search for orphans** first traverses the holders without the read lock. It had stopped the applier for about 3 ms in every 150. | |

The first two took turns every 1.5 s within each run. The baseline emulates the shared monitor and the locked reads, but already has the new outbox. Ratios have their standard errors. The hosts changed the rate by a factor
of three within these runs. Every answer was checked.

| | Baseline | Monitors | Snapshots | Both |
|---|--:|--:|--:|--:|
| Five nodes, closed loop, 20 rounds: transactions/s | 29,700 | 1.037 ± 0.013 | 1.011 ± 0.019 | **1.061 ± 0.014** |
| Write p50, ms | 173 | 0.93 ± 0.03 | 0.97 ± 0.03 | 0.93 ± 0.03 |
| Three nodes, closed loop, 29 rounds: transactions/s | 20,600 | 1.054 ± 0.035 | 1.043 ± 0.031 | **1.076 ± 0.030** |
| Write p50, ms | 183 | 0.94 ± 0.03 | 0.96 ± 0.03 | 0.92 ± 0.03 |
| Five nodes, open loop at 16,800/s, 13 rounds: write p50, ms | 116 | 1.03 ± 0.04 | 1.09 ± 0.06 | 1.02 ± 0.04 |

No p99 changed by twice its standard error. In the open loop, starved clients were seconds behind.

**The guess was a gain of a quarter.** But most of the blocked time became time in `epoll`: a request spends most of its latency in other queues, and the loops still wait 1.5 to 2.2 cores for their cores.

The search for orphans, and snapshots for the lock of a counter, followed the second profile and were not timed. They were 2.6% of the applier's time, and 1.3 points of the loops' remaining 2.

## Other loads

Two clusters of three nodes, before and after, shared six busy cores over loopback. They were still compiling, and a rate varied by a factor of two within a run, so these show only that nothing has collapsed. A second figure is a longer run.

| Transactions/s | Before | After |
|---|--:|--:|
| The on-sale on 12 routed connections | 258 | 272 |
| General admission | 779; 855 | 675; 816 |
| Best available seats | 1,233; 713 | 1,150; 1,290 |
| A foreign key to the event | 2,028; 1,337 | 1,857; 1,534 |
| Lock and count | 237 | 240 |
| Load, then a counter | 266 | 268 |
| A chosen seat | 5,392 | 5,093 |
| A locking call | 1,413 | 1,186 |

## What was not built

Shares of the loops' CPU time in the first profile. Each is below what two builds can be told apart by.

| Suspect | Share |
|---|--:|
| Column definitions | 0.2% |
| The session's state for the router | 1.2% |
| Starting a worker after a cache miss | About 2%. The workers are 9% of the node, of which RocksDB is half, and parking a fifth. |
| Allocation, at about 60 KB a transaction | No site has 5% of the bytes, and [27 KB more cost 1.4%](statement-path.md#wrong-guesses). |

## The rounds of the on-sale

Counted through a router on three idle nodes, for 200 of each. The router answers `BEGIN`.

| | Round trips to the node | Awaited lock entries | Weak requests | Writesets | Barriers |
|---|--:|---|--:|--:|--:|
| Hold | 5 | 2: the seats; the booking's keys | 1 | 1 | 0 |
| Purchase | 6 | 3: the booking; the seats; the tickets' keys | 1 | 1 | 0 |
| Expiry | 5 | 2: the booking; the seats | 1 | 1 | 0 |
| Refund | 6 | 3: the booking; the seats; the tickets | 1 | 1 | 0 |
| Read | 1 | 0 | 0 | 0 | 1 |

**None can go.** Each awaited entry is a claim, which must exclude on all nodes before its statement is answered, and the first one also serves as the barrier. Its keys appear only in that statement's text, so no earlier request can carry them.
The [weak request](weak-locks.md) must be ordered within a round unless the commit precedes it. Under load 0.25% of the transactions executed a statement again, and 96% of the reads were answered by a batch.
