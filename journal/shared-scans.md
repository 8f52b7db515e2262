# SKIP LOCKED with thousands of buyers

## Problem

Best available seats fell from 2,317 sales/s with 64 buyers to 85 with 2,500, stalled unrelated clients for 4 s, and caused elections. Each read loaded every locked row ahead of it, listed twice as many
candidates as all requests in flight would take, and scanned again after its request. All three grow with the number of buyers.

## Options

| Option | Verdict |
|---|---|
| Pass locked entries without loading their rows | Kept, but it only lowers the constant. Not timed by itself. |
| Admit a few reads for each range | Kept, as turns. Alone it caps the rate at a few reads a round; [an earlier version](update-locks.md) had only this. |
| One scan and one candidate list for equal waiting reads | Kept. A barrier before the wait makes the scan fresh for all, so none scans again. |
| Share the list of unlocked entries, and let each read filter it | Not built. It needs no equal queries, but each request still lists spare rows for all others. A second scan that prefers a returned seat also releases its own, which the next one prefers. |
| Give each node its own seats | Not built. It breaks `ORDER BY`. |
| Find at run time whether a scan reads session state | Not built. A new source of state, such as a variable of a stored program, would be shared by default. A list of admitted syntax fails safe. |

One budget of 512 candidates decides who waits. With few buyers nobody does, so they pay no barrier.

## Measurements

Three nodes, a router and sysbench on four cores of a busy machine, 1 ms round trip, two seats a sale. Each figure is one run.

| Build | 64 buyers | 2,500 buyers | Candidates a sale, with 64 and 2,500 |
|---|--:|--:|--:|
| Before, and without weak locks | 1,016 | 29 | |
| Turns and shared scans | 2,185 | 5,000 for 5 s, then 0 to 600 | 56, 13 |
| And the end of a replay without rows | 2,112 | 5,030 | 59, 10 |

**The second collapse was unexpected.** The router moved sessions off a slow node, and probed each with a replay. If the commit in flight had released its seats, that replay found no row that it held,
and passed all 100,000. Those scans slowed the nodes, which caused more moves.

`blipdb bench hot-event --patterns SEATS_THEN_INSERT` on an otherwise idle 32-core AMD EPYC, with three nodes of 6 cores, a router and a 1 ms round trip. The builds alternated, and differ in more than this change.

| | 64 buyers | 2,500 buyers | An unrelated update's p99 beside 2,500 |
|---|--:|--:|--:|
| 0.3.0 | 3,072 / 3,260 / 3,168 | Not run | |
| Now | 4,550 / 5,644 / 6,043 | 14,960 / 16,567 / 18,647 | 18 / 16 / 16 ms, and no election |

## Limits

Reads that cannot share, such as joins, still pass all locked entries twice. Their turns bound the work, and with it their rate. That rate, and other values of the budget, were not measured.
