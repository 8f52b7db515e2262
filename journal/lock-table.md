# One lock record, and a table of words

## Problem

An `Access` served as both certification entry and lock. Its column mask told an insert lock from a parent lock, a preemptible one, a wait-only one and a table lock. A reservation's amount was part of a key in a keyspace
of its own. A table lock needed a marker key for `SKIP LOCKED` to wait on, and a second marker when it gave up its tables in a cycle. `LockTable` had 762 lines.

The table was also 40 to 45% of the serial apply thread, and its encoding most of the pause of a flush.

## The model

[The documentation](../docs/lock-table.md) has the result. The choices:

| Question | Choice | Rejected |
|---|---|---|
| How a waiting table lock avoids cycles | A statement's table locks are granted together, so it holds none while it waits. | Deferral, with its second marker |
| Who passes it | Any request that is in a cycle and only waits behind other requests. The same rule serves the upgrade of a shared lock. | "Whoever holds a lock": the on-sale locks its seats first, and would starve a lock on the ledger. |
| Intention locks | None are stored. A table lock overlaps the keys of its index, and traverses the holders to find them. | Counters by mode, which every row lock would pay for |
| A statement's index in the lock | It stays on the node. A replay skips failed statements, so the indexes would not survive a move. | A release from an index |
| `ReplaceKeyspaces` | Stays, since only the catalog knows the former keyspaces of 0.3.0. | |

**It is not less code.** The replicated side went from 3,113 lines to 3,329 in the first step, and the two indexes below added 200. The markers, the deferral and a B-tree went. The lock record, the conversion of
released locks and a second representation of hot keys came. No file has more than 350 lines.

## Roofline

A sale has about 7 locks in 3 requests, and 4,000 sales are open. Between two batches other threads evict the CPU cache, so each line is a miss.

| | Lines |
|---|--:|
| A bucket for each lock, at its grant and at its release | 14 |
| The holder's map, four times, and its owner's map, twice; two lines each | 12 |
| The holder, its identity and its tags: allocated once, and loaded three times | 14 |

If about ten of those 40 misses overlap, they take 0.5 µs, and some 2,000 instructions as much again. The former table also had four objects for each lock, and stored references into an old array.

A lock on a key is now one word in a bucket of four, with the slot of its holder and its index there. The holder keeps the hashes, so a release loads no lock. Words never move, which lets event loops
rule out a conflict without synchronization. A flush copies each holder, and shares its append-only array of locks.

## Measurements

`LockTableBenchmark`, with the launcher's JVM options, on a shared Xeon machine. µs of acquisition, check and release for a transaction; decoding adds 0.4 before and 0.6 after. The machine's load changed the
figures by a factor of two, so compare only within a row. Builds alternated, or ran at the same time.

| Change | Mix | Before | After |
|---|---|--:|--:|
| Words instead of objects | 7 keys, no range | 6.8 / 7.1 / 7.3 / 7.1 | 3.6 / 3.1 / 3.5 / 3.5 |
| The same | 4.5 keys; a tenth lock a range | 9.1 / 9.6 / 9.1 | 7.6 / 7.6 / 8.4 |
| A filter on the prefixes of ranges | The same | 7.6 / 7.6 / 8.4 | 6.6 / 7.5 / 7.2 |
| Sorted keys that are appended and dropped in batches, instead of a `TreeMap` | The same | 6.6 / 7.5 / 7.2 | 5.9 / 6.0 / 5.8 |
| A primitive array for the search of their tail | The same | 6.1 / 6.7 / 6.8 | 6.0 / 6.2 / 6.5 |
| **All, at a load average above 100** | The same | **10.5 / 12.0 / 16.9** | **6.3 / 8.2 / 10.6** |
| The pause of a flush, ms | The same | 7.2 / 7.3 / 8.1 | 0.8 / 0.8 / 0.9 |

So it is about three times its roofline without ranges, and the refunds' ranges add a third. On five nodes under the on-sale, after the first change only, the table took about 5.7 of the apply thread's 17.4 µs; that is
five quarters of what [a node-local table](cheaper-claims.md) saved.

Inputs that it was not tuned to, in ms, the best of three, on the same overloaded machine:

| | Before | After |
|---|--:|--:|
| 2,500 requests queue for one row, and are granted in turn | 1,027 | 166 |
| 27,500 increment locks on one row, 2,500 at a time | 3,304 | 308 |
| The holder of a row with 2,500 waiters waits 20 times itself | The program was stopped after 100 s | 288 |
| 100,000 random keys, granted and released | Not reached | 174 |
| A table lock waits for 2,000 holders, with 8,000 requests behind it | Not reached | 2,720; then 264, once it looked at the granted locks before the queues |

## What failed

- **The guess that ranges are rare enough to ignore.** The first version kept the keys of an index with ranges in a `TreeMap`. The refunds keep the tickets in that state for good, so it gained only 15% on the real mix.
- **A multiplicative hash instead of CRC32C**: 7.0 / 6.9 / 7.6 µs against 6.5 / 7.4 / 6.9, so no gain.
- **Prefetching the bucket of every written key**, and not only of the held ones: the check and release took 3.2 / 3.2 / 3.6 µs against 2.9 / 2.8 / 2.9, since each key is hashed twice.
- **An escrow as an ordinary increment lock caused a livelock.** An upgrade passes the increment lock of a holder that waits. The wait for an escrow then passed that escrow too, found it still there and asked again.
  Its transaction never counted as waiting, so cycles stayed hidden and the holder's upgrade timed out. A history check showed a counter that hung for 50 s, which matches this but did not recur. The random test missed it,
  because its oracle shares the rule. `HotCounterTest` now has both cases.
- The random test did find a lost grant: a waiter that gets an increment lock through `TryAcquire` has become an upgrade, and nothing examined it again.

## What remains

The two maps of holders are a tenth of the time, and one primitive table could halve that. The tree of ranges loads four objects for each level. Decoding is a pure function, and can leave the serial thread.
