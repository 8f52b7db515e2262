# Weak locks are sent, but not awaited

## Problem

Once later statements needed no barrier for privileges, an on-sale transaction still took 4.4 quorum rounds. One was the insert into the ledger, whose key is generated and whose only index is not unique.
Two such inserts never conflict. The lock exists for others: a locking read of that index, the `DELETE` of a parent, and DDL. An ORM's transaction paid the same for each insert.

## Options

| Option | Result |
|---|---|
| No lock at all | Rejected. Those readers would never wait, and the writer would get 1213 however long it had been open. |
| Keep the lock on its node until a conflicting request asks for it | Rejected. That request would have to ask every node, and so wait out any node's blip. |
| Send it and answer at once | Chosen. The exclusion starts one round late, and nothing else changes. |

The lock table needed no change, since a weak request is an `Acquire` whose answer nobody awaits. But an `Acquire` replaces its transaction's earlier wait, so the node has to know what is still ungranted.
Repeating all ungranted locks in every request was the first design. A stream of inserts that is faster than a round would then never see an answer to its latest request, and send each lock many times.
Each weak request therefore carries only its own locks, and an answer that overtakes an earlier request makes the node repeat that one. A claim does carry all of them: if it passed a blocked weak lock, it could close a cycle that MySQL does not have.

A commit that waited for the grant would give the round back. It is broadcast at once, and only a rejected one waits and is submitted again, so a transaction that cannot be replayed still commits behind a holder.
A timeout of that wait is 1213, because a client repeats a `COMMIT` after 1205, and would take its success for that of the writes.

## Measurements

| | Before | After |
|---|--:|--:|
| Awaited lock requests of an on-sale transaction | 3.44 | 2.44 |
| Its rounds, with the commit | 4.44 | 3.44 |
| Round trips of an ORM's transaction of four reads, a locking read and three writes: on the sequencer, on another member | | 2.7, 4.0 |

The first two rows are counters of `blipdb bench`; "before" is the sum of its awaited and weak requests. The third is from the latencies at round trips of 2 and 10 ms, on five nodes.

A weak request costs every node what a claim does. While the node batches its lock commands, it therefore keeps one for half of the time that its oldest entry has been in flight. The other half takes it to the sequencer, so it is still ordered within one round.
How many never reach the log depends on how soon the client sends its next statement:

| `blipdb bench` through a router, on four cores | Weak requests that were merged or dropped |
|---|--:|
| Three nodes 8 ms apart, 200 transactions/s, with idle cores | 56% |
| Three nodes 2 ms apart, 500/s, with no idle core | 4% |
| One node, closed loop, with no idle core | 7 to 9% |

Clients and router were short of CPU in the last two, so they took longer than half a round. It was not measured on separate machines.

On five separate machines at saturation it was 12 to 17%. There an entry's flight is only half of the round that a statement sees, which also waits for the apply, the store and its event loop. The node now samples that round
(`RoundSampler`), and keeps a weak request for all of it, less the way to the sequencer. That drops 45 to 54% on the four busy nodes, in one run of a build with other changes too. The gain in capacity was not measured alone.

The rest stay because a client needs 20 ms or more outside the node to send its next statement. A longer delay would break the promise that the lock excludes after one round. Lock entries take 0.17 cores of a node there,
and the remaining weak requests are a sixth of them. Holding requests [at low load](hot-row-latency.md#options) gains nothing.

The same profile showed a tenth of a core in the search for revocations, which traversed all holders at each tick while any member lagged, and blocked the apply thread meanwhile. It now visits only waiters and their blockers.

## What went wrong

- **Lowering `AUTO_INCREMENT`** relies on the lock of every id that a client has. Its table lock overtook a weak request, and the id was generated again. The change is now pending for at least one commit, during which inserts await their locks,
  and it waits for every node to apply that. A limit of one second on that wait let it pass a silent node, whose open insert then got 1213. The first repair failed intermittently: an insert that was planned before the change and executed again after it kept its weak lock.
- **`LOCK TABLES` and `FLUSH TABLES WITH READ LOCK`** can overtake a weak request too. The writer's commit was fenced, and a replay that met a table lock always failed. It now gives up its weak locks in the locked tables and waits.
  That also closed `global_read_lock_fails_writer_without_locks`.
- **The lock of a first generated key** only holds back DDL. When its grant counted as acknowledged, a move that found it released failed with 1213. Each weak lock keeps the purpose that it had when it was awaited.
- **Inserting a key that the transaction had locked while it was absent** looked weak, since the key is locked already. A reader at `READ COMMITTED` then missed the new row. It stays a claim.
- **Keeping unreported weak locks for a move** was rejected. An idle session moves without a fence, so a late grant on its old node would stay for `eviction_timeout`. The next node adopts what it finds, and requests the rest.
