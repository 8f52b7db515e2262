# A write buffer and a range cache in front of RocksDB

## Problem

In the first profile of the on-sale, RocksDB reads took 20% of a node and memtable inserts 12%. Under writes a get cost 9 µs and a
20-row scan 55 µs. The target was a third of that CPU. **The result is about a half.**

Roofline for one node and one writeset: 7 mutations and a fifth of 12 reads. At 3 dependent memory loads each, and 100 to 150 ns a load,
that is 3 to 4 µs. Writing 6.5 keys into table files twice, at the 0.8 µs a key that RocksDB measures, adds 10 µs. Certification adds 5.
So the floor is near 20 µs, against about 120 at the start.

## Method

`ApplyBenchmark`: 2 GB of history, then 30,000 writesets/s with a fifth of their reads, on 5 cores of an 8-core AMD EPYC VM, with ZGC.
Figures are µs of CPU per writeset on one node, and leave out the first 30 s. The apply thread includes certification and about 2 µs of the
benchmark's own work. The VMs share their hosts: the original code applied 15,000 to 20,000/s in one run and 30,000/s in another.

## Options

| Option | Assessment |
|---|---|
| A multi-version row cache that the applier updates | Not built. It adds to every write on every node, leaves the memtable insert, and its loads race with writes. |
| A heap buffer written as ingested table files | Not built. It saves the memtable, about 3 µs, but an old snapshot could not move off its buffer, so long transactions would exhaust the heap. |
| A column family per index | Not built. It helps only indexes without updates, and refunds update most. |
| A heap buffer drained through the memtable, and a cache of the drained data | Chosen. The cached data is constant between drains, so the cache needs no versions and no invalidation. |

## Each step

One run each, two to three for the first step, with a growing heap.

| Step | Apply | Reads | Drain | Collector |
|---|---|---|---|---|
| RocksDB alone | 34 to 42 | 70 to 80 | | 1.5 to 2.9 |
| Buffer and cache (`8122176`) | 16 to 19 | 24 to 30 | 5.5 to 8.7 | 3.8 to 6.0 |
| Linear search in leaves and pages, misses without exceptions, background loads (`f2a027a`) | 17 to 18 | 23 to 28 | 5.7 to 7.0 | 4.7 to 5.6 |
| Certification window in primitive arrays (`9acac76`) | 13.5 to 16 | 21 to 26 | 4.9 to 6.8 | 2.0 to 2.9 |
| Four pages per seek, strided search in inner nodes (`3cc614f`) | 12.5 to 16 | 15 to 23 | 4.3 to 6.0 | 1.5 to 2.8 |

The buffer and the cache were not measured apart; the first changes the apply column and both change the reads.

## Result

One run of each version on each of three machines, with a pre-touched heap. The new version includes [the compaction settings](store-compaction.md).

| | Before (`414df05`) | After (`576ca98`) |
|---|---|---|
| Apply thread | 27.5, 25.6, 27.9 | 13.7, 14.7, 16.0 |
| Reads and page loads | 63.5, 54.9, 69.8 | 19.9, 21.0, 25.2 |
| Drain and flush | 6.7, 6.9, 7.0 | 10.1, 10.9, 11.9 |
| Compaction | 19.3, 19.9, 24.8 | 13.7, 13.9, 16.6 |
| **Total, with the collector** | **119, 109, 131** | **59, 62, 72** |
| p99 delay of a batch, worse interval, ms | 162, 11, 823 | 0.9, 1.3, 2.0 |
| Bulk load, 1 KB rows with two indexes, a second | 181,000, 181,000, 179,000 | 294,000, 364,000, 307,000 |
| Opening the store and the certifier, ms | 140, 108, 112 | 86, 78, 105 |

Through SQL on one node, with only the store and the window changed, alternating:

| Workload | Before | After |
|---|---|---|
| `oltp_read_write`, µs a transaction | 2,209, 2,148, 2,478 | 1,115, 1,421 |
| `oltp_write_only` | 359, 371, 388 | 297, 425 |
| `oltp_point_select` | 54, 38, 75 | 33, 32 |
| Best available seat, thousands a second | 18.6, 18.6, 16.9, 16.1 | 22.4, 25.1, 5.5, 22.5, 19.0 |

These runs had the LZ4 regression described in the compaction entry. One sysbench run of the new version is missing because the node did not start,
probably on a port in the ephemeral range; its log was overwritten. The run at 5.5 was not explained and did not recur.

## Serial or parallel apply

`8122176` removed the parallel memtable writers and the overlap of certification with writing; its parent has both. Nine backlogs of 240,000 writesets each:

| | Writesets/s, lowest, median, highest | CPU before the flush, µs |
|---|---|---|
| Parallel, into RocksDB | 90,000, 118,000, 131,000 | 17 to 24 |
| Serial, into the buffer, with its drain | 83,000, 103,000, 136,000 | 12 to 18 |

Serial apply is simpler and cheaper, and somewhat slower: two of its nine backlogs missed the target of 90,000/s.

## Wrong guesses, and what binds

- A tree insert was expected to take 0.35 µs and takes about 0.8. What remains of reads and writes is mostly memory latency in the two trees.
- The first cache loaded pages only from RocksDB's block cache. The blocks of a new file are never there, and a Bloom filter answers an
  absent key without loading them, so the gap behind a table's last key was not cached. With background loads, inserts were 10 of 6,000 profile samples in RocksDB's cache-only gets.
- Stalls of 100 to 700 ms looked like flushes. The stalled threads were using CPU, and the stalls mostly went away with a pre-touched heap, which points to page faults.
- G1 with huge pages gave about the same mutator CPU, with young pauses of 15 to 33 ms.
- Flush and compaction are now a third of the total. A read of a cold row still costs a cache-only attempt, a worker thread and a second execution.
- A reader at an old snapshot follows a hot key's versions linearly, back to the last flush at most.
