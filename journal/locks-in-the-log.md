# Row locks in the log

This replaces the lock server of [row-locks.md](row-locks.md) and the polling of [lock-handoff.md](lock-handoff.md).

## Problem

Two workers on different nodes locked an order `FOR UPDATE`, called a gateway, and marked it paid: 100 of 100 orders were charged
twice. A key was locked at the sequencer only after four conflicts, a lock there expired after a second, and a handover dropped all
of them. A plain `UPDATE` on another node could also commit under the holder. And with no range locks, `UPDATE` of 100,000 rows never
finished beside 200 writes/s.

## Options

Only the last was built, so the others are arguments and not measurements.

| Option | Assessment |
|---|---|
| Ask the sequencer during the barrier | A writer that does not ask can still commit between the grant and the holder's commit, so every write would have to ask. A handover needs a grace period in which all nodes report their locks, and one of them is silent. |
| Register with the barrier's quorum | The same for writers, and two protocols: one for meeting and one for queueing. |
| **Lock commands as log entries** | Certification can reject a writeset that would fail a holder, and every node knows every lock, so a writer sees them without a message. The log already is exactly-once, FIFO and survives handovers, so there are no leases, resends or conditional grants. A request is also a read barrier. It costs a sync where a barrier costs none, and every node maintains the table. |

## Decisions

- **Execute first, lock afterwards.** A statement's keys are known only when it has run. It runs on the local snapshot, sends one request, and
  is validated against the window. Only a changed row costs a second execution. That also removed the restarts in the middle of a statement,
  up to 16 of them, which were how a bulk statement starved.
- **One queue.** Writes lock implicitly on their node. On a conflict the holder's lock is made explicit, as InnoDB does, so one table sees all cycles.
- **Which writes are explicit.** All of them would cost the on-sale three more rounds. The first `UPDATE` or `DELETE` is, because applications claim
  a row with it, and as a first statement it replaces the barrier. An `INSERT` used as a mutex is therefore not exclusive before its commit.
- **Revocation** is proposed by a waiter's node and takes effect in the log. A node that hears no majority proposes nothing: its proposal
  would be ordered after its return, against a healthy holder.

## What failed

- **Lag as a reason to revoke.** The first rule took all locks of a holder whose node had not applied its latest grant for 150 ms. The interleaving
  test lost a promised lock that way with no fault but lag. Now only a first grant that the node has not seen is taken, and a node that sees one late asks again.
- **Silence before the lock existed.** Nodes send heartbeats only while locks are in use, and sample that at their ticks. A node that had missed a
  short lock looked silent to the others, and lost its next lock within one tick. This, and perhaps not lag, was also the cause of the failure above.
- **Real locks for autocommit losers.** Fifty buyers of a sold seat took its lock in turn, and each release is a commit round: 1,476/s against 11,473.
  They now only wait for the holder, all at once, and then lock only if they write: 23,010/s against 28,976 (on a less busy machine).
- **No certification of ranges at `READ COMMITTED`**, as in MySQL, broke the documented absence of write skew among locking reads. They are certified without a lock.
- **A stale first snapshot and `SKIP LOCKED`.** A row that an earlier transaction had locked and committed was skipped as if it were still locked.
- **A `TreeMap` of intervals.** The estimate was 2.5 µs a transaction. At 20,000 transactions/s on five machines about 4,000 locks are held, each search missed the
  cache at every level, and the table was half of the apply thread: 0.49 to 0.61 cores instead of 0.30 to 0.34, and the rate was not held.
- **At most four lock entries in flight.** They left together, and the next requests then waited for a whole round.
- **One monitor for the table and the requests.** The apply thread was blocked on it for 26 to 40% of its time, by event loops that held it across a
  system call or were preempted. They now read the table optimistically.
- **A search of all holders for a takeover**, which every request of a session that had ever moved made. Failovers under load fed on themselves, down to 5,500/s.

## Measurements

The on-sale through routers on five 8-core machines, 3 ms apart, offered 20,000 write transactions/s. One run each; the builds also differ in unrelated commits.

| Build | Held, per second | p50, ms | Apply thread, cores | Saturation, per second |
|---|--:|--:|--:|--:|
| Before locks in the log | 20,000 | 80 | 0.30 to 0.34 | 31,000 |
| With a `TreeMap` | 17,400 | | 0.49 to 0.61 | |
| With a B-tree of inline prefixes, and paced entries | 19,300 | 148 to 1,187 | 0.41 to 0.49 | |
| Also without the monitor | 20,000 | 100 to 149 | 0.41 to 0.51 | 23,400 |

That misses the goal of 5%. With the B-tree the table was still 31% of the apply thread's samples, mostly cache misses, and a lock request waits for a sync
where a barrier did not. The apply thread is about half busy at saturation, so latency may bind; that was not established.

Three nodes on a 32-core machine that others loaded to between 45 and 140, so only factors count.

| Case | Result |
|---|---|
| Three workers charge 100 orders: by key, secondary index and table scan, at `SERIALIZABLE` and `READ COMMITTED` | 100 charges and no error in each |
| `UPDATE`, `INSERT ... SELECT` and `DELETE` of 100,000 rows beside six writers on all nodes; three levels; autocommit and in a transaction | All 18 commit, in 1.0 to 1.9 times their time on an idle table. No writer fails. |
| Nine kinds of DDL beside 1,000 inserts/s | 0.12 s at most |
| A hot row's holder is paused for 8 s; p99 of the other nodes over 18 s | 358, 83 and 73 ms for the three nodes. The holder gets 1213, and the counter is right. |

`bench hot-event`, one run of 3 s each, per second. Polling is gone: it could not be told from the noise here, and an idle machine was not available.

| Pattern | c513ed0 | Locks in the log |
|---|--:|--:|
| General admission | 13,043 | 12,360 |
| Best available | 8,229 | 6,842 |
| Lock and count | 224 | 273 |
| Chosen seat | 28,976 | 23,010 |
| Foreign key | 10,126 | 12,510 |
