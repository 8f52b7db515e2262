# Scans across deleted keys

## Problem

After 400,000 of 401,000 rows were deleted at the high end of a key, `MAX` and `ORDER BY id DESC LIMIT 10` took 130 to 450 ms each time, against MySQL's 0.3. A deletion is a
tombstone, first in a write buffer and then in level 0, and a scan steps over each. The store remembered the first live key of a range, but only for forward scans, only at their
start, and only after four seeks that a clock had found slow.

## Options

| Option | Assessment |
|---|---|
| Compaction triggered by deletions | Not built. It rewrites level 0 and the base level, up to 3 GB at its pace, and does nothing for the write buffers. |
| The writer turns a run of deletions into a range deletion | Not built. It would have to prove that no live key lies between them, with reads on the apply path. |
| Timing each step of a scan | Not built. It costs a long scan about a fifth, and takes a disk read for a gap. |
| Cursors count the keys that they skip, and snapshots carry the empty ranges | Chosen |

A scan ends its current section at the next gap, so a step costs nothing more. Each snapshot has an immutable list, which the writer derives from the previous one, so a reader has no versions to compare.

What needed care:

- Merging reads ahead. With new rows above the purge, `MAX` returns from the newest buffer, but has already stepped over the tombstones of an older layer. So each layer reports
  its own run, from which the newer layers' keys are then removed.
- A scan of 100 ms finds a gap of an old snapshot. The reader registers it, checks the writes that it has missed while the writer checks the later ones, and keeps the intersection.
- If every put split a gap, appended rows would fill the list with fragments. Only the first does, and later ones shorten the outer parts. Both ways of appending after a purge, above it and from its start, keep the useful part.
- RocksDB does not say how many keys a step has skipped, but can fail a step at a limit. Blocking cursors now have that limit too, and repeat the step without it.

## Result

One node through SQL, on a loaded machine, after 400 deletions of 1,000 rows. The median of eight executions after the first, in ms, of which about 1 is the client and the network.

| | `MAX(id)` | Last 10 rows | `MAX` of a secondary key | 10 rows from just below the purge |
|---|--:|--:|--:|--:|
| Before: after the purge | 66 | 65 | 339 | 61 |
| After one more insert above it | 61 | 65 | 62 | 60 |
| After the flush | 0.9 | 4.1 | 1.0 | 3.1 |
| Now: after the purge | 1.2 | 1.5 | 0.8 | 1.3 |
| After one more insert above it | 1.1 | 1.6 | 0.9 | 1.2 |
| After the flush | 1.1 | 1.0 | 0.8 | 1.0 |

**The first scan on each node is as slow as before**, 650 to 680 ms here, and again after a restart or a staged writeset, which discards the gaps.

The on-sale's apply thread spent 1.8% on searching the gaps for each put, until a mask of their indexes skipped most searches.
