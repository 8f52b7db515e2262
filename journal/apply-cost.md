# The cost of a writeset on every node

## Problem

Every node certifies, applies, flushes and compacts every writeset: 66 to 71 µs with its reads, or 2 cores at 30,000/s. The target was half of that.
**The result is 54 to 57 µs.** The method is that of [the storage engine entry](storage-engine.md), on an 8-vCPU VM. Totals are now the CPU time of the process, which includes
about 6 µs of the benchmark's own work. Earlier totals missed the threads of subcompactions, a third of compaction.

Roofline. The apply thread runs a batch each millisecond, and profiles suggest that it finds its CPU caches cold each time: a load from a 64 KiB table cost about 150 ns. A writeset
touches about 120 cache lines, which is 18 µs one after another and 2 µs with ten in flight. RocksDB takes 0.5 µs to write a key to a file and 0.8 to 1 µs to compact it. At 6.5 keys
and two compactions that is 15 µs, which no change above RocksDB removes.

## Each step

µs per writeset in the threads named, over 30 s. The two versions ran at the same time or alternately on one machine. Runs of one version differ by 10 to 20%.

| Step | Threads | Before | After |
|---|---|---|---|
| B+tree in primitive arrays, 32 keys descend together (`6f6aacd`) | Apply | 14.8, 15.1 | 13.7, 13.7 |
| | Young collections | 2.1, 1.9 | 1.0, 0.7 |
| Array codec, multiplicative hash, release stores in the certifier (`a604c0d`, without its prefetch) | Apply | 14.7 | 15.5 |
| Prefetch for 16 writesets instead of one (`a39e177`) | Apply | 13.0, 14.2 | 11.7, 12.7 |
| Both certifier steps | Apply | 14.6, 13.2 | 12.5, 11.6 |
| Ingested table files instead of the memtable (`d0b32d9`) | Drain and flush | 10.5, 12.1, 12.0 | 9.1, 9.2, 8.2 |
| A reverse seek to load both sides of a miss (`da3add5`, removed) | Reads and page loads | 23.9 | 23.8 |
| Gaps estimated from key density (`e080b37`), measured together with ingestion | Reads and page loads | 20.5, 19.5 | 18.9, 18.0 |
| Bloom filter on each write buffer (`8732fe6`) | Reads | 16.4 | 13.4 |
| Whole filters and LZ4 acceleration 8 in level 0 (`d1ddc20`); within the noise | Reads; drain | 13.4; 8.4 | 12.3, 15.3; 7.4, 8.7 |
| Prefetch of whole entries in the drain; not kept | Drain | 6.5, 7.1 | 6.4, 6.4 |

## Result

One run of 270 s on 2 GB each, on one machine, with [the new compaction settings](store-compaction.md#a-cpu-budget).

| | Apply | Reads and page loads | Drain and flush | Compaction | Collector | Total |
|---|---|---|---|---|---|---|
| Before (`c5969ab`) | 13.2 | 18.4 | 9.4 | 19 | 1.8 | 65.7 |
| After (`23f65d6`) | 11.9 | 18.0 | 8.2 | 14 | 0.7 | 56.7 |

A second machine gave 71.0 and, over 180 s, 54.4. Catch-up on the first fell from 120,000 to 148,000 writesets/s to 108,000 to 122,000, and a 2 GB bulk load from
398,000 to 286,000 rows/s, probably because one thread now does what the drain and the flush did in parallel. The slowest backlog with ingestion ran at 98,000/s.

In this long run the reads gained nothing, probably because level 0 now holds about three times as many files. Through SQL, one of three nodes on one VM at 3,000 transactions/s, from
20 s profiles. The newer build also has unrelated changes, and one of the three older runs saw no whole flush.

| µs per transaction | Apply thread | Store reads on event loops | On workers | Drain and flush |
|---|---|---|---|---|
| Before | 49, 47, 47 | 46, 48, 45 | 18, 22, 20 | 17, 16 |
| After | 36, 39 | 32, 39 | 18, 22 | 15, 16 |

## Ingestion and the page cache

`SstFileWriter` drops its file from the page cache, and the Java binding cannot turn that off.

| Option | Result |
|---|---|
| Read the file back (`d0b32d9`) | 1.5 µs. The kernel reads ahead, 8 MiB at a time on these VMs. |
| Load a mapping (`a39e177`) | Stalls of 76 to 176 ms, presumably safepoints that waited for a page fault. The p99.9 of a concurrent fsync rose from 2 to 7 ms to 11. |
| Leave it on the disk (`4e24155`) | Looked best in `ApplyBenchmark`, with 6.4 µs for the drain. Through SQL, reads on workers rose to 24 and 27 µs, and the readahead moved to compaction: fsync p99.9 of 8 to 11 ms. |
| Read it back in descending order (`23f65d6`) | Chosen. No readahead, and an fsync p99.9 of 4 to 6 ms. |

A buffer that is still read at an earlier version goes through the memtable. A writer that mixed both paths was killed 40 times, and each time reopened at exactly one flush.

## Large scans

Rows of 200 bytes beyond the range cache take 250 to 290 ns from the block cache. A first scan takes 700 to 1,600 ns, much of it in page faults as the block cache grows. Bypassing that cache
(`649c143`) gave about 650 ns for every scan, so a scan now fills up to half of it. Huge pages and a larger `top_pad` for malloc changed nothing. **Scans did not become faster.**

## Wrong guesses, and what binds

- Allocation, hashing and decoding were expected to dominate certification. Making them cheaper gained nothing; only overlapping the cache misses did. Hashes from the origin and a zero-copy decoder were therefore not built.
- The flat tree was expected to halve inserts, and saved a sixth. Its first version let a reader pair a node's old permutation with the left half of a split child. `KeyTreeTest` finds that.
- RocksDB takes about half of what remains: table building, compaction and cold reads.

## Cold reads

Four minutes into a run through SQL, reads that reach RocksDB took 15% of a node, more than apply and compaction together. A point read costs 50 µs with cold CPU caches, and a page load 430.
The range cache admitted a load for each reuse of a page in each epoch, so a few hot pages paid for any number of useless loads in their index.

A load is now charged at its cost, a page earns credit only for its first 24 hits, and misses near other misses have priority. `RecentRows` serves the second and third read of a
row that a transaction updates. Two nodes of one cluster with 2 GiB each, on 1.5 GB at 5,000/s; µs a transaction in four intervals of 45 s. The newer node also released its log entries.

| | Event loops | Workers | Background loads |
|---|---|---|---|
| Before | 246 / 264 / 268 / 273 | 33 / 35 / 45 / 50 | 10.4 / 11.6 / 10.1 / 10.1 |
| After (`23186908`) | 237 / 252 / 261 / 265 | 33 / 35 / 49 / 43 | 4.2 / 4.1 / 4.1 / 3.2 |

Wrong guess: a cache-only read that fails is repeated on a worker, so predicting the failure should save it. With the predictor (`5883a409`, removed in `1b259f85`) the event loops
saved 9 and 5 µs, and the workers took 6 and 9 more.

**`ApplyBenchmark` shows no gain from any of this**: 75.6 µs a writeset against 73.9 for `c761dfd`, side by side for 180 s on a slow VM. It reads no row twice and has no log.
Write buffers of 320 MiB with 8 files in level 0 gave 80.2 against 82.5 in another such run, which is not worth their heap and a replay twice as long.

## Catch-up and bulk load

The guess above, that the drain had slowed both, was at most half right: the apply thread was busy all the time, half of it in the write buffer. It now hands each 512 mutations of a batch to a
second thread while it certifies the rest (`07fcb405`). A bulk load then waited for the drain, which therefore skips the read-back once the next flush waits. Alternating runs on one slow 8-vCPU VM,
in thousands a second:

| | Nine backlogs: lowest, median, highest | Bulk load of 2 GB |
|---|---|---|
| `c761dfd` | 71, 81, 99 | 228 / 200 / 213 |
| With the second thread | 94, 115, 134 | 222 / 208 / 214 |
| `c761dfd`, later | 70, 86, 104 | 199 / 218 / 219 |
| With both changes | 100, 108, 127 | 240 / 256 / 225 |

The second thread costs up to 2 µs a writeset in catch-up, and gains nothing without a spare core: on four, beside compaction, 81 to 118 against 80 to 138.
The bulk load regained about a third of what it had lost.
