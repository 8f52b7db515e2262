# Large writesets outside the serial stage

## Problem

Fragments of a large writeset already interleaved with small commits, but its last fragment made every member assemble it, decode it, check its
keys and write them to the buffer, on the apply thread. Beside one update of a million rows, an on-sale at 8,000 transactions/s had a p99 of 778 ms,
with a stall of 1.1 s. [Heavy clients](heavy-clients.md#measurements) has the method and all runs.

## Options

Only the chosen one was built, so the others have no figures.

| Option | Assessment |
|---|---|
| Decode each fragment as it arrives, and keep the format | Fragments arrive faster than a buffer is built, so the last one would still wait, unless the origin paces by the slowest member's progress. Entries also span fragments. |
| Two messages, "stage" and "commit" | The staged payload becomes state between two positions, which flushes, full copies, backups and the archive would all have to carry. |
| Use the sorted payload in place as a layer | A second kind of layer in every read, scan and drain, to save one copy in the background. |
| Hold back the last fragment (chosen) | An incomplete message already keeps the resume point before its first fragment, and a view change already discards it. So recovery needs nothing new. |

## Design

The member's preparation is only a cache. A member that has not prepared decodes the message at its trailer as before, so no verdict depends on timing.
The simulator's seeds stage their fragmented writesets, because the threshold is the capacity of the window, which they shrink.

- **Store.** The prepared buffer replaces the empty one that a flush leaves, so reads and drains know no new kind of layer. That flush needs a position
  directly before the trailer, which is why the group starts a batch there. Each staged writeset thus costs an extra table file, and that sets the threshold:
  32 MiB or 65,000 keys. Sealing an oversized buffer waits for the previous drain, so its flush is deferred until that has ended.
- **Memory.** A member prepares one writeset at a time, and only once all earlier buffers are drained. The wait that used to stop the applier now delays the trailer.
- **Certification.** One range for each keyspace and kind was not enough for a table with other writers: any commit between the first and last key forced
  a pass over all keys. Ranges over blocks of 512 limit that to the blocks that are hit. Keys that are not in order make those ranges wide, and the search linear again.
- **Age.** Holding a writeset back makes it older, and the window holds only 0.7 s at peak load. The trailer therefore carries the seqno of a second validation.

## Wrong guesses

The first version advanced only on the 10 ms tick, and a fixed wait for a member that lags anyway would have come on top. In the simulator a 4 MB commit
beside a stalled member took 157 ms against a limit of 100 ms. Advancing on each report brought it to 94 ms.

## Still serial

Guarded deltas, the records of rows that were locked but not changed, and catalog keys, each in proportion to its count; and up to about 110,000 keys that enter the window.
