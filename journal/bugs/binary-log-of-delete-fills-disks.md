# With the binary log on, one DELETE filled every disk and stopped every node

**Found by** an independent stress test. 600 MB of rows took 150 MB in the store. Their before-images went to one file that could not be purged; all nodes exited with `ENOSPC`, and again at each restart.

**Cause:** a failure to write the binary log stopped the node, although its size has no relation to the writeset's, and the replay repeated it.

**Fix:** the log's positions are computed as before, but the files are only a copy that a node can lose (`LogCopy`). Before each MiB it checks that the store's margin stays free, and purges old files if not. If that is not enough, or a write or sync fails, it truncates and
deletes all files, gives its consumers 1236, and starts a partial copy after a later transaction, as after a full copy. Nodes with room keep the whole log.

**Same mistake elsewhere:** only a row image's encoding was guarded. Any other exception of the encoder, which would stop every node, now ends the log with 1236. No input is known to cause one, so that path has no test. A failed read of the store still stops its node.

**Test:** `BinaryLogSpaceTest`. A variant of the script starts a cluster that 56a8900f has left in the crash loop. It failed at first: the log had
used the ballast's space too, so the store could not open. A node that starts without its margin now deletes the binary log first.

An independent test of the fix found two regressions. With less than the margin free, starting a new copy purged an empty list of files, and the node exited at every start. And compaction may use half of the margin,
so a `DROP TABLE` under a snapshot discarded a log of a few kilobytes. Within the margin, the log is now discarded only if it is larger than the free space.

**Cost:** consumers of such a node need another node or a new snapshot. One `statvfs` pair for each write, not measured. Apply still waits when the capture of a huge deletion falls behind.
