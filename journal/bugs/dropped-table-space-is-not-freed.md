# Deleted data was not freed if a snapshot was open

**Found by** an independent stress test, and probably by the intermittent failure of `DiskSpaceTest` at 93cfb23f. On a full volume, a table was dropped while a transaction
that had read another table stayed open for 15 s. A minute after its end the space was still used, and inserts still got 1114.

## Causes

There were four, and each showed only once the previous one was gone.

1. `SpaceReclaimer` ran one pass after the deletion's flush. A snapshot kept the rows through that pass, and its end started no other. The store's own previous snapshot could do the same, which
   would explain `DiskSpaceTest`; that failure was not reproduced.
2. RocksDB also compacts a range tombstone by itself, in one job over all files of the table. Under a snapshot the output is as large as the table. `SpaceGovernor` relies on aborting such a job, but RocksDB
   looks for an abort only every 1,024 records, which with rows of 256 KiB is more than the volume. The job got `ENOSPC` and **the node exited**. That was a lead of the same test, and it happened in the first rerun.
3. A suspended compaction resumed only when the store's size or the free space changed. The end of a snapshot changes neither.
4. Once tombstones and their rows are together in the last level, RocksDB rewrites a file only when every snapshot is *strictly* newer than it. On an idle node the store's snapshot has exactly the
   sequence number of the last deletion.

## Fix

A flush's deletions wait until the oldest snapshot includes them, and then start a pass and resume a suspended compaction. While the volume is full and a range deletion waits, automatic compactions are off.
While space is low, an idle node flushes once more and renews its published snapshot.

Failed attempt: the repeated flush alone. The published snapshot retains each base that it has had, so `DELETE` still freed nothing in two of three runs. Rejected without a trial: `periodic_compaction_seconds`, which rewrites
the whole store, and turning compaction off whenever space is merely low, which under a long dump would throttle all writes.

**Test:** `DroppedTableSpaceTest`, for `DROP TABLE` and `DELETE`. `DiskSpaceTest` is unchanged. The first version of the new test stopped filling at "low", a state that can end by itself; it now fills until 1114, like the script.

**Cost:** on a full volume, writes resume only after the transactions that precede a `DROP` have ended. Not measured otherwise.

Cause 2 also occurred [on volumes that were not full](dropped-table-compaction-exhausts-volume.md).
