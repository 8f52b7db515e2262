# Disk space, and writes that every member can apply

## Problem

All members apply the same writes, so "the node exits and the others carry on" is false for any cause that is replicated. A 20 GB load on
machines with 24 GB free ended four of five nodes within 45 s, and each restart filled the disk again with the same compaction. An `UPDATE` of
1.1 million rows on a node with a 2 GiB heap ended members with 345 MiB, also at every restart.

## Who refuses

The origin does, from reports that members send each other five times a second. The alternative was a state in the log, as with etcd's space
alarm. It would give all nodes the same answer, but the answer never affects a verdict, and a log entry needs disk space just when there is none.

| Policy for one full member | Fault |
|---|---|
| It always stops the cluster | A runaway log file on one host stops an on-sale, which the cluster used to survive. |
| It never does, while a quorum has room | A client can end the member with the smallest disk. Equal disks also fill at slightly different times. |
| Chosen: it does if the store takes a third of its volume, or the rest are no quorum | The third is a judgement. A member whose volume others filled still exits. |

Since 0.5.0 [one member leaves](bugs/one-full-disk-stops-all-inserts.md) if the others have a tenth of their volumes left. These ways to leave were considered, and only the last was built:

| How | Fault |
|---|---|
| It exits with `ENOSPC` | It needs a supervisor to return, and each start fills the disk again. |
| It leaves the view, as for a shutdown | Routed transactions lose their row locks, and it would still receive the log. |
| Chosen: it drops all messages but the resource reports | Its direct clients wait for the eviction. The sequencer's failure is noticed by heartbeats, since its links stay up. |

The headroom of equal disks differs by their backlog, which can exceed a tenth. The others' store plus free space must therefore also be larger, or a bulk load would cost a member.

For [old snapshots](bugs/dropped-table-under-snapshot-stops-updates.md), revoking them inside the store would also have covered running statements. But every uncached read would have needed a reference count, and
the binary log and schema changes an exemption. The session's event loop owns its snapshot, so it releases it without either.

Every `UPDATE` is refused, also one that does not grow its row, because its new versions take space until they are compacted. Deletions have
[a limit of their own](bugs/delete-on-full-disk-stops-cluster.md). Catalog edits are refused if they add a definition. Named locks and id counters are not.

## Compaction

The reserve is level 0, the base level and 24 table files, plus a margin. RocksDB's `SstFileManager` can refuse a compaction by the size of its
input. That was not used: after a `DROP`, the compaction that frees everything has a huge input and no output. A compaction instead runs
until space is short, and is then aborted.

A manual compaction cannot free deleted data, because it flushes the memtable at an inconsistent position. `compactFiles` does not flush, but
we expected it not to cut its output at the boundaries of the next level, and did not try it. Lowering `ttl` makes ordinary compactions do the work.

These failures were found with three nodes on volumes of 384 MiB to 4 GiB, and rows of 4 KB under random keys:

| Failure | Cause | Fix |
|---|---|---|
| Deleted rows were never freed | Reclaiming ran only while the disk was full, which ended a second later with the backlog. | It follows deletions while space is low, and "low" has a hysteresis. |
| One compaction took all free space | An ingested file goes to the lowest empty level. It spans all keys, so compacting it rewrote the whole last level. | Flush through the memtable while the base level is or may become empty. |
| Tombstones reached the last level and stayed | The latest snapshot of an idle node retained the store as it was before the flush. | Publish a snapshot after each flush. |
| Free space fell to 9 MiB, and once to 0 | Probably files that a scan or a long compaction retained while others replaced them. The limit for aborting followed the free space down. | One compaction at a time while space is short, and a limit that is fixed in advance. |

On 4 GiB volumes the first 1114 came after 2,840 MiB of rows. Writes resumed as the backlog cleared, up to about 3,080 MiB (one run).

## Applying a large writeset

Decoding made objects of about 120 bytes for each key, and the batch kept them all. A payload above 2 MiB now stays encoded behind a table of
offsets, and a batch drops mutations that it has written. The member with 345 MiB now applies the update of 1.1 million rows.

Memory is still proportional to the writeset: its fragments, its payload and the write buffer. A constant bound would need a flush in the middle of
a transaction, and was not built. So the smallest heap also limits what is accepted, with room for one message of every origin at once.
