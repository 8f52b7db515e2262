# Memory of queries and sessions

## Problem

Only buffered rows were counted. A node exits when its heap is full, and a client could fill it with a few hundred `REPEAT` calls
or with user variables on many connections. In the other direction, a report that sorted more than a third of the heap failed.

## Computed values

Counting every allocation would fail a long scan of short-lived strings. An expression holds one value at a time, so each call site
is charged for its largest value, times four for copies. Values under 1 KiB are free, which keeps short statements off the shared counter.

The test was 16 statements with huge values, each sent from 12 connections at once to a node with a 1 GiB heap. The guess that charging
function results was enough was wrong for four of them:

| Statement | Why it still closed connections | Fix |
|---|---|---|
| Two regular expressions of 9 and 20 MB | The compiled pattern is many times its text | 65,535 characters at most |
| `INTERVAL '1:1:1:...' DAY_SECOND` | Split into 15 million strings | The split stops after the last field |
| One 1.5 MB value selected 100 times | The row limit is per connection | Rows with several large columns are charged |

User variables and temporary tables outlive their statement. They have a separate limit, or idle sessions could make every sort fail.

## Spilling

There is one mechanism, an external merge sort. A hash operator keeps the keys that it has, and sorts the rows of all later keys by hash
and key. `DISTINCT` sorts its survivors a second time, by position, because its input may carry the order of an index. A hash join
writes its sorted build side to a file and reads one block per probe. Partitioning both sides would read sequentially, but the executor
pushes one outer row at a time and plans rely on that order, so it was not built.

Three million generated rows, a 600 MiB heap, MySQL with default buffers; one run each on a heavily loaded machine. All results were equal.

| Query | MySQL | BlipDB |
|---|---|---|
| `ORDER BY` | 7.3 s | 14.0 s |
| `GROUP BY` | 57 s | 15 s |
| `DISTINCT` | 42 s | 16 s |
| Join without an index | 78 s | 51 s |

`COUNT(DISTINCT)` still failed in that run, and now spills too.

## Temporary tables

A hidden replicated table would have needed little code. But each `CREATE` would commit a catalog change on every node, an open
transaction could not see the table, and a crash would leave it behind. The rows are instead in a sorted map of the session, under
keyspace ids that no stored table has, and a wrapper of the transaction routes by keyspace. Planner and executors are unchanged.
The price is that a temporary table must fit in memory and that the planner takes it for empty. Joins of two such tables of 50,000 rows
took 0.1 s, with or without an index.

## One statement paused the node

When the heap is full, ZGC stalls every thread that allocates. A 144 MB sort had once paused a node with a 600 MiB heap for 5.5 s on a
loaded machine. That length did not recur on a quiet 4-core VM, but shorter pauses did, for two reasons.

- The accounts were too low. A decimal was charged 40 bytes and kept a `BigInteger` besides, and a datetime is three objects.
  Decimals are now compact and the sizes are corrected. A window partition, which could not spill, now does.
- Even within its budget, a statement can allocate faster than the collector frees. Long statements now wait while the heap is over
  80% full, at most 20 ms per 1,000 rows.

The table has the worst latency, in ms, of three connections that sent `SELECT 1`, a read and a write every 5 ms during one statement on
three million rows. The changes were measured only together.

| Statement, 600 MiB heap | Before, two runs | After, two runs |
|---|---|---|
| Sort of whole rows | 113, 370 | 27, 21 |
| `GROUP BY` | 31, 232 | 17, 23 |
| `COUNT(DISTINCT)` | 175, 440 | 13, 18 |
| Hash join | 122, 151 | 25, 17 |
| Window with one partition, which ends in error 1038 | 1,109, 2,488 | 23, 27 |
| The same with 1,800 MiB, which succeeds | 1,805 | 62, 100 |

## Large transactions

Transactions had a third of the heap, and a commit held its writes three times. The second of two transactions of 128 MiB therefore ended
a node with a 600 MiB heap, in each of three runs. Now there are two copies at most: the writeset is encoded into an array of its exact
size, and the origin applies its own payload instead of assembling the fragments. An oversized write buffer drains without pacing.

A member can hold one unfinished message of every origin, so the limit of one writeset also falls with the cluster's size. That node now
refuses more than 100 MiB with error 1197.

Two delays remain. Commits that follow a large writeset wait until it is applied: with a heap of 1,800 MiB, up to 765 ms for 128 MiB and
738 ms for 600,000 rows. And a transaction of many small rows near the limit of a small heap still causes allocation stalls: 600,000 rows
with 600 MiB delayed `SELECT 1` by 835 ms and a write by 2.3 s, and an update of 400,000 rows did about the same.

## One budget

The limits for statements, transactions, sessions and requests added up to more than the heap, and each connection had about 600 KiB that no
limit counted. They are now pools that share half of the heap and count in units of 8 KiB. Holders of up to 256 KiB may use a reserve, so a
large statement still cannot make a small one fail.

Plans were charged 128 bytes a token, and only for long texts. The first idea was to charge what planning allocates, which needs no knowledge of the
planner. One `PREPARE` each, without compressed references, showed that allocation alone is no measure:

| Statement | Characters | Retained, KiB | Allocated / retained |
|---|---|---|---|
| `IN` with 20,000 placeholders | 40,029 | 11,615 | 4.0 |
| `IN` with 20,000 numbers | 108,919 | 9,687 | 2.7 |
| `INSERT` of 20,000 rows | 377,801 | 7,991 | 4.3 |
| `CASE` with 20,000 branches | 588,916 | 35,176 | 4.5 |
| Row `IN` with 20,000 pairs | 257,813 | 25,733 | 20 |
| 20,000 `OR` operands | 477,799 | 17,702 | 35 |
| 200 wildcards of 500 columns | 5,190 | 7,225 | 52 |
| Ten common tables that each use the previous twice | 514 | 955 | 95 |
| Join of 41 tables | 1,031 | 1,947 | 36 |

Tokens alone miss the last three. The estimate is therefore a third of the allocation, capped at 300 bytes a token, plus a 48th of it. It is checked
while the plan grows, and is the plan's weight in the cache.

Charging each prepared statement for its plan would have refused an ordinary pool: 12,500 statements with 1 to 1,000 placeholders retain about
2.5 GB. A prepared statement instead holds its text and a weak reference, and the cache decides which plans stay.

## Long statements

A semaphore for long statements can deadlock, because its holder may wait for a row lock of a statement that waits for the semaphore. They are
instead charged their thread's CPU time against a shared rate of half of the cores, so one that blocks holds nothing.

With 200 concurrent sorts of 100,000 rows on a 1 GiB heap, the slowest point read took 18 s before, 10.3 s with that rate, and 1.4 s once a burst
was also throttled from its first 1,000 rows. Seven sorts then got error 1038. These are single runs, the last two on a machine with twice as many runnable threads as cores.

That rate was later replaced by leased slots; see [heavy-clients.md](heavy-clients.md).

## A shared plan was charged to every statement

In one of two saturated ten-minute runs with heaps of 3.6 GiB, each of six clients got a hundred or more errors 1041 for the on-sale's own short statements. A plan above 64 KiB was charged
once for each statement that held it, and thousands wait at once on a node that lags. The estimate also counts what planning allocates while it samples the store, so a small plan can
pass that size. This cause is from reading the code; the run recorded no sizes. A plan is now charged once, while it has any holder.
