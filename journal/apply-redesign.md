# Fewer cache misses for each writeset

## Problem

On five 8-core machines every node paid about 47 µs for each writeset: 19 in the serial stage, 8 for the write buffer, 10 for the drain and 10 for
compaction. A flush stopped the serial stage for 10 to 20 ms. The targets were 6 µs in the serial stage and 25 in all. **Both are missed.**
The write buffer costs half as much, and the serial stage 5 to 35% less. The drain and compaction cost the same.

## Method

`ApplyBenchmark` used to show a quarter of the serial stage's real cost. It now has the variable-length keys of SQL, 20 clients' id ranges, a lock and a router's
tag for each transaction, and a sweep of 2 MiB between batches, and gives 19, 10.5 and 12 µs for the first three stages of the old code. It ran on a shared
32-core VM with a load average of 40 to 120, with the launcher's JVM options and a heap in huge pages. The machine's speed varies by half within minutes, so
versions ran at the same time or alternately. Figures are µs a writeset. Both versions have the lock table of `e44d2d8e`, which is 42 to 46% of the serial stage.

## Roofline

A writeset has 1.3 KB, 11 accesses and 7.5 mutations. A miss takes 150 to 500 ns, and about ten can overlap.

| Stage | Cold cache lines | Overlapped, at 300 ns | Other work |
|---|--:|--:|---|
| Decode | 21 read, 20 allocated | 1.2 | |
| Window | 15 heads, 5 nodes read, 13 written | 1.0 | About 67 hashed chain operations: 1.5 |
| Router's outcome | 6 | 0.3 | |
| Write buffer | 22 of the trie, 10 of neighbouring entries, 19 written | 1.5 | 120 levels descended: 0.7 |
| Drain | 25 of entries and nodes | 0.8 | RocksDB's table builder and the file: 3.8. Cached pages: 1.5 |
| Compaction | | | 5.5 keys, rewritten two or three times at 0.8 each: 9 to 13 |

That is 4 µs for the serial stage without locks, and 21 to 25 in all. More than half of it is inside RocksDB.

## Each change

Four builds at the same time, each with the changes above it. Paced figures are the wall time of the second 20 s on overloaded cores; the others are the CPU time of three backlogs.

| | Paced: serial; buffer | Backlog: serial | Backlog: buffer |
|---|---|---|---|
| Before | 21.1; 11.3 | 13.9, 13.0, 11.6 | 8.0, 7.2, 6.5 |
| Trie in the write buffer | 20.0; 5.6 | 12.4, 14.1, 10.7 | 3.5, 3.9, 2.8 |
| Window index | 16.1; 5.2 | 8.7, 10.6, 12.9 | 3.0, 3.5, 4.4 |
| Flat table of outcomes | 17.2; 5.9 | 8.7, 7.3, 9.1 | 3.1, 2.5, 3.1 |

| Before, after | Paced: serial | Paced: buffer | Backlog: serial | Backlogs, thousands a second |
|---|---|---|---|---|
| Second run, at the same time | 18.2, 14.4 | 10.1, 4.9 | 11.6 to 14.5, 9.0 to 10.0 | 48 to 61, 59 to 74 |
| Third run | 14.6, 13.4 | 8.4, 4.6 | 10.0 to 12.1, 9.2 to 9.9 | 75 to 83, 96 to 99 |
| In turn, on 12 reserved cores | 11.8, 11.2 | 6.4, 3.8 | 8.8 to 11.1, 6.8 to 8.3 | 85 to 114, 121 to 147 |

In the last row the host was a third slower for the new build, going by the time of the sweep.

**The trie.** A level of the B+tree loaded six cache lines, and keys that share 15 bytes, such as collation keys and composite keys, were compared in their entries. A
PATRICIA trie of 16-way nodes has the position in the pointer, so a level is one load. 64 keys descend together. Nodes never move, so readers need no retry and a cursor
keeps its stack. The Bloom filter was removed. Reads cost the same: point reads spent 10.4% of the readers' time in the buffers before and 10.8% after, and scans 34 and 35% in all.
The page cache keeps the B+tree, whose search for a floor needs no second descent.

**The window.** A link holds its node's seqno, so a search does not load the old node at the head of most chains. One index spans eight segments, and a search is cut off at the purged
seqno, so the verdicts are the same. A range over at most eight values of one byte is chained under each of them, where it used to share a chain with 255 neighbouring keys.
Event loops search further back and gain most: in two runs through SQL with different shares of reads, the window took 5.0% and then 1.6% of them.

**Outcomes.** One open-addressing table for each channel replaces a boxed map and a set. Its share of the serial stage fell from 7.4 to about 6%, which is within the noise. A flush copies
two arrays for each channel, in 0.5 to 1.5 ms for 15,000 streams.

## A nearly full disk

One run each of 160 to 240 s, with the volume simulated as 32 GiB with 12 or 13 GB free.

| Fault | Cause | Change | Result |
|---|---|---|---|
| Stalls of 7.5 and 5.1 s, with 1.4 and 0.4 GB of headroom | Level 0 exceeds the base level in each compaction cycle, and with under 4 GB of headroom that held writes to 8 MB/s. Each write also slept for its whole cost. | The limit is a twentieth of the headroom a second, and only a writer above it sleeps. | One delay of 1.5 s, at about 0.6 GB |
| 5 µs in RocksDB's flush thread | An empty base level, or a pass that reclaims space, sent flushes through the memtable. Under load such a pass never ends. | Ingest while level 0 has a file, or during a pass while the base level has eight. | 0 to 1.5 µs, in a run that was cut short after a minute of low space |

A drain also waits up to 1 s for old readers instead of 0.3, because profiles of five machines showed it in the memtable. That was not measured by itself.

## What failed

| Attempt | Result |
|---|---|
| A hash table of the trie's leaves, for point reads. It is `6a88c4d6`, which the next commit removes. | Their share in the buffers fell from 9.9 to 4.8% of the reads, about 1.1 µs, and writes rose from 5.2 to 6.2. It also took 6% of the buffer. |
| Prefetching entries and nodes in the drain, which is kept | The entries' share of the drain fell from 27 to about 16%, but the trie's traversal is dearer than the tree's. The total stayed at 7 to 8. |
| Prefetching lock holders before a flush encodes them | 4 to 15 ms for 1,500 holders, with and without it. **That encoding is now most of the pause**; the rest takes 1 to 2 ms. |
| Ending a reclaiming pass once no upper level holds an earlier write | It never ended either: each compaction into the base level inherits the oldest sequence number. |

Rejected on paper:

- A table builder in Java would save the JNI calls, the read-back and some copying, about 3 µs. It would be a second implementation of RocksDB's file format and Bloom filter.
- Decoding on another thread, or hashes from the origin, moves or saves at most 1.5 µs, for a wake-up or larger entries. The machines are short of CPU in total.
- Entries that point into the log's payloads would save a copy of 0.3 µs, and make the collector trace and move 100,000 arrays for each buffer.
- Prefix Bloom filters would spare a short cold scan most sorted runs. A refund's scan of its tickets is 35% of the reads that reach RocksDB. But the Java binding has only prefixes of one
  fixed length, and integers in keys have variable length, so any choice fits only one benchmark's ids.

## What binds

Compaction (9 to 13 µs), the drain (8), the lock table and the window. Ten minutes at 20 GB in 8 GB of memory were not run with these changes.
