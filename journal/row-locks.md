# Row locks

The lock server described here was replaced by [locks in the log](locks-in-the-log.md).

## Problem

Certification admits one winner per hot row and commit round. With 160 buyers on one row, 98.7% of attempts aborted.

## Each mechanism by itself

`./blipdb bench hot-event`, five processes on one 32-core machine with a load average of 29 to 51 from other work, 160
connections, three alternating rounds of 3 s. One mechanism at a time was disabled by a temporary switch. Every run
passed the benchmark's verification. Galera is one run of `./blipdb compare` on the same machine.

| Pattern | Configuration | Per second | Aborts | Worst p99 |
|---|---|---|---|---|
| General admission | All mechanisms | 8,959 / 15,151 / 11,581 | 0% | 47 ms |
| | No guarded deltas | 231 / 251 / 190 | 0% | 933 ms |
| | Galera | 493 | 96.5% | 2,529 ms |
| Best available | All mechanisms | 6,413 / 5,631 / 8,270 | 0.2% | 62 ms |
| | No locks at the sequencer | 4,690 / 3,694 / 2,555 | 78% | 314 ms |
| | One request per row instead of a batch | 468 / 427 / 444 | 0% | 6,537 ms |
| | Scans start at the head of the range | 2,588 / 1,748 / 2,011 | 0.2% | 184 ms |
| | Galera | 448 | 52% | 2,456 ms |
| Lock and count | All mechanisms | 153 / 187 / 208 | 0% | 1,204 ms |
| | No locks at the sequencer | 208 / 229 / 251 | 80% | 2,824 ms |
| | No locks or snapshot advance | 155 / 152 / 159 | 98.7% | 3,979 ms |
| | Galera | 702 | 97.4% | 1,014 ms |
| Chosen seat | All mechanisms | 30,461 / 39,474 / 26,465 | 0% | 15 ms |
| | No locks or snapshot advance | 38,641 / 24,369 / 40,633 | 0% | 15 ms |
| | Galera | 22,498 | 0% | 21 ms |
| Foreign key | All mechanisms, one run | 21,292 | 0% | 18 ms |
| | Galera | 10,095 | 0% | 48 ms |

## What the numbers say

- **Locks buy fairness, not rate.** On one row they remove the aborts and give each node its fifth, at a cost of about 20% of the rate for
  two more hops per handoff. For the chosen seat, the server's retry of autocommit statements does all the work.
- **Lock and count misses its target** of Galera's rate, by 3 to 5 times. The next holder must see the previous commit,
  so each sale takes a whole commit (2.5 ms measured here) plus the count (2.9 ms for 2,269 rows). Galera's cycle is 1.4 ms.
  Releasing at broadcast would save two hops of that; only letting the next holder read uncommitted writes would remove
  the commit, and it would show clients data that may be rolled back. Neither was built.
- **SKIP LOCKED needs batches.** All nodes see the same first free row. With a request per row the sequencer's own clients
  win nearly every race, and the smallest node got 1.5% of the sales. A request now lists spare candidates, and the
  server grants the first free ones.
- **Wrong guess:** that locking would limit best available. The first version ran at 1,448/s because each scan stepped over
  the index tombstones of all seats sold so far. Remembering the first live key gave only 2,073/s: a statement restarts on
  its earlier snapshot after the lock reply, for which the remembered key was too new. Keeping it per version gave 7,165/s.

## A holder that pauses

20 connections increment one row under `FOR UPDATE`. A node gets SIGSTOP for 1.9 s while it holds the lock. The longest
interval without a commit on the other nodes was 122, 138 and 125 ms for a member, and 118, 107 and 104 ms for the
sequencer. The counter equalled the 9,478 acknowledged commits.

Each paused member cost 68 to 94 aborts: it took its own pause for a silent server and bypassed the locks for 250 ms. With
that timer restarted after a pause, the same six faults cost 4 aborts in all, with gaps of 115 to 134 ms.

## Deadlocks across the two tables

A cycle with one local and one cluster-wide wait is visible in neither table. Sending all local waits to the sequencer would
cost every transaction. Since locks are advisory, a transaction that has waited locally for 100 ms releases its
cluster-wide locks instead, which leaves a purely local cycle or an ordinary conflict.

## A handoff without messages

On a quiet machine, lock and count made 427 sales/s with 2.4% aborts, against Galera's 680 ([comparison.md](comparison.md)).
A sale took four client round trips, the count, a commit round, a release to the sequencer and a grant from it.

| Option | Verdict |
|---|---|
| The next holder reads the pending writes | Rejected: `COUNT(*)` would show a client rows that can still be rolled back. |
| Pass the lock within a node for a batch | Not built. It saves the two hops only within a batch, and gives up FIFO order. |
| Release at broadcast | Not built. The next holder needs the ids of recent verdicts, and a timeout for a lost broadcast. |
| **A conditional grant** | The sequencer tells the first waiter the holder's transaction id. The waiter's node decides that writeset anyway, and then takes the lock. After a rollback or a lost message, the ordinary grant follows. |

Five nodes and 160 connections on one 8-core VM, `bench hot-event --patterns LOCK_AND_COUNT --warmup 4 --duration 8`, three
alternating rounds. The VM became slower from round to round. No run had aborts, the old version's included.

| Version | Sales/s |
|---|---|
| Before | 256 / 177 / 174 |
| Conditional grant | 354 / 271 / 219 |
| Also counting without decoding ([query-execution.md](query-execution.md)) | 347 / 187 / 187 |

The last row is worse, and the cause is not established. Each build also had the unrelated commits made meanwhile; the last
one had the new start-up warm-up. At 2,000 to 4,000 orders the count is also a smaller part of a sale than on the faster machine.
Galera did not run on this VM, so these figures do not show that its rate is reached.

**Aborts.** A key stayed contended only while new waiters found a holder of another node. In a closed loop the queue keeps its order.
If each node's buyers are adjacent in it, one request in 32 sees such a holder, the contention can expire, and all nodes lock locally again.
Any holder or waiter of another node now counts. Local waiters also move to the sequencer when their key becomes contended. Both
causes were found by reading and have tests in `RowLockTest`; that they explain the 2.4% is an inference.

**A shorter lease.** The lease is now 60 ms instead of 130. The pause experiment above, on a machine with a load average above 50, gave
gaps of 76, 81 and 74 ms for a member and 73, 57 and 50 ms for the sequencer, with 18 aborts in all. The counter equalled the
5,031 acknowledged commits. A cut of the holder's links was tested only on the fake group.

**Uncontended cost.** The lock manager was 2% of the event loops' samples in the ordinary on-sale, which locks each row three times.
A repeated lock now takes no monitor.

Later work on the rate is in [lock-handoff.md](lock-handoff.md), and on other forms of a sale in [update-locks.md](update-locks.md).

## Blips with a hot lock held

Five processes in network namespaces on one 8-core VM, with open-loop arrivals from a temporary client. A transaction on the target node runs up to
its COMMIT, and the node is then paused or isolated for 1.9 s. Each row has twelve blips: three of each fault, at the sequencer and at a member.
Blip p99 covers 10 s after the blip. Every sale was verified.

| Pattern | Buyers/s | Blip p99, ms | Commit gap, ms |
|---|--:|--:|--:|
| General admission | 2,000 | 8 to 15 | 6 to 42 |
| Best available | 2,000 | 16 to 35 | 6 to 43 |
| Lock and count | 120, of about 300 possible | 27 to 90 | 63 to 126 |
| Chosen seat | 5,000 | 4 to 8 | 5 to 33 |
| Foreign key | 2,000 | 7 to 9 | 6 to 38 |

With a plain FIFO queue, four such blips of lock and count had gaps of 124 to 203 ms. The likely cause is the returning node, whose 32 waiting buyers
queue consecutively. A node now passes the lock on after eight grants. Promoting only one other waiter after such a run was tried in a
test, and left the other nodes one grant in nine.

## Uncontended capacity

A temporary switch disabled row locks, update locks and deltas in a running cluster, alternating every few seconds. Five nodes and a closed-loop client
shared one 8-core VM. Each cell is the mean of a third of the intervals.

| Workload | With, per second | Without | Loss |
|---|--:|--:|--:|
| On-sale, which has no deltas | 4,938 / 5,020 / 5,117 | 5,009 / 5,205 / 5,196 | 2.0 ± 1.0% |
| The same, in a run whose load ended early | 3,339 / 3,324 | 3,342 / 3,332 | 0.2% |
| An increment of one of 120,000 rows and an insert; the load ended early | 10,308 / 10,283 | 10,985 / 10,699 | 5.0% |
| The same, in a noisy run | 7,980 / 9,051 / 7,756 | 8,901 / 8,056 / 7,969 | 0 ± 3.6% |

Every node reads the row of a delta to evaluate it, so a workload of nothing but uncontended increments is near the limit of 5%.
