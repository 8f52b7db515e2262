# The durable log

## Problem

Every commit waits for one fsync on a quorum, so the log's write path sets the latency floor. Recovery must also tell a torn
tail, which is harmless, from lost synced data, after which the member must not vote.

## Write path

1,500 writes of 12,000 bytes, each followed by `fdatasync`; ext4 on a shared 32-core VM; three alternating runs.

| Method | p50, µs | p99, µs | CPU per write, µs |
|---|---|---|---|
| Append to a growing file | 442 to 504 | 727 to 1,148 | 169 to 226 |
| Overwrite a file filled with zeros in 1 MiB writes | 146 to 163 | 299 to 413 | 58 to 72 |
| The same, filled in 16 KiB writes | 143 to 189 | 272 to 468 | 58 to 65 |
| Overwrite with `O_DIRECT` (16 KiB aligned writes) | 135 to 172 | 266 to 374 | 51 to 61 |

Overwriting is three times faster and cheaper than appending, so segments are preallocated or recycled. The suspicion that
large fill writes would leave large page-cache folios that are slower to dirty was wrong. `O_DIRECT` is a tie and would send
every catch-up read to the disk, so writes stay buffered.

The cost: until the log first reaches its retention budget and starts recycling, it writes every byte twice. Its effect on a
bandwidth-limited disk was not measured. The writer never waits for a spare file; without one it appends.

## Format

These were decided by reasoning and checked by the crash property test, not built side by side.

- **Truncating in place** leaves valid-looking records behind the new tail, and a torn batch leaves valid records behind the
  tear. Either can come back after a later crash. Instead, a truncation and a restart each start a new segment with a new
  checksum salt, and files are append-only. The price is the unused rest of one segment.
- **Self-describing segment files** cannot tell a deleted last file from a shorter log. A manifest lists the segments.
- **Two manifest slots written in alternation** cost one fsync, but damage to the newer slot silently restores an older
  promise. Both copies are written, in sequence, for two fsyncs per election and per segment.
- **The synced seqno in each record** proves damage to earlier batches, but not to the last one. When the writer goes idle it
  adds an unsynced marker record. Only damage to the last batch together with the loss of that marker looks like a torn tail,
  and there the positions that peers recorded are the remaining check.
- **No offset index** is written. The reader scans a segment on first use and remembers offsets.

## What went wrong

- **Both manifests torn.** Recovery overwrote the older copy first, trusting the newer one because its checksum was valid. After
  a killed process that copy could exist only in the page cache, and a power loss during the next start then tore both. The
  crash property passed its first 300 cases and found this on a later seed. Recovery now syncs each copy before reading it.
- **Retention ignored free space.** 10% of a 252 GB volume was more than the 24 GB that were free. The budget now follows the
  free space each second, which also covers nodes that share a volume without knowing it.
