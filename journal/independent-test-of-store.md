# Independent test of the store and the apply path

The subjects were [key gaps](key-gaps.md), the [denser range cache](range-cache.md), batches that share a snapshot, the array of the routers' outcomes,
and the parallel encoding of row images. The test was independent of their development. No wrong answer or loss was found.

## Bug: a catch-up with the binary log on ran out of heap

The read-ahead of a commit was limited by the size of its stored rows, but it also retained their images. An image holds the defaults of columns that were
added after the row was stored, so it can be thousands of times as large. A table of integer keys got a column with a default of 12,000 bytes, and 150
transactions deleted 256 rows each while a node was paused. That node, with 384 MiB of heap, then encoded 128 commits at once and ended with `OutOfMemoryError`.

The images of a commit now have their own limit of 16 KiB, and the rest are encoded when they are written. A limit shared with the stored values would have
shortened the read-ahead of ordinary commits. After the fix the same node catches up, with log files of the same sizes as its peers'. `PreviousValuesTest` failed before it.

## What was tried

| Subject | Test | Result |
|---|---|---|
| Gaps and pages | `BufferedStoreModelTest` with 8,000 steps on each of 4 threads, in 8 configurations. Two are new: purges with prepared writes, with a heap of 100 KB and on disk. It includes old snapshots, range deletions and reverse scans. | 256,000 steps agree with the model. |
| Small heap | Three nodes with 256 MiB, 36 MB of rows, 9,788 scans in both directions, and 24 updates of 10,000 to 12,000 rows (15,000 exceed the largest transaction). | No node failed, and each scan had its row count. |
| Batch of only locks | Two runs that kill a node directly after `SELECT ... FOR UPDATE`, commit, and restart it. | All nodes have the expected count and sum. |
| Row images | Two runs with 32 schema changes among 2,705 and 2,844 commits, while one node is paused. | `mysqlbinlog` prints the same bytes from all nodes. |
| Outcomes and released data | `ChannelStateTest`, `MovedSessionTest`, `ReleasedVerdictsTest`, `ReleasedDataTest` | Pass. |

Only read, not run: a full copy or restore with recorded gaps, or directly after a batch of only locks. An installation replaces the registry of gaps and the cache,
and always publishes a new snapshot. A router's move under load was not run either.

## Changed tests

- `cacheHoldsNoMoreThanItsShareOfTheHeap` allows half of the store's heap instead of a quarter. Accepted: that is the documented share, the bound still equals it,
  and three buffers and the cache together stay within the store's heap.
- `RecentRowsTest` has a renamed test that follows the new constructor, with the same expected values. Accepted.
