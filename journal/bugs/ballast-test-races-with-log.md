# DiskFailureTest waited in vain for the ballast's deletion

**Found by** one failure of the test on overloaded cores. Its node's log was not kept.

**Cause.** The test took all blocks at once, and expected the node to delete its ballast. The node measures a roomy volume once a second, and exits if a flush or the
log's next segment needs a block before that. Under a heavy writer that happened in three of four trials. It is the documented behaviour: the next start deletes the ballast.

A second race was only read in the code. A measurement from before the volume was filled could recreate the ballast, and if that allocation failed, the empty file was neither deleted nor extended.

**Fix.** The test first leaves half the ballast's size free, and takes the rest once the ballast is gone. Its assertions are unchanged.
`BallastFile` checks the free space again before it allocates, and extends a file that is too short.

**Tests.** `DiskFailureTest` and `BallastFileTest.failedAllocationIsRepeated`.

**Cost.** None.

## The node now survives the original fault

That change made the fault milder instead of fixing the node, so the test takes all blocks at once again.

A failed write or file creation of the log now triggers a measurement, which deletes the ballast and stops writes with 1114, and is repeated once. That is safe because the write is positional; a failed sync is never repeated.
Each flush measures first, and one that writes its own table file is repeated in the same way. `SuddenExhaustionTest` stopped the node in both of its cases before.

| Rejected | Reason |
|---|---|
| Measuring more often | It narrows the race and does not end it. |
| Deleting the ballast while exiting | It satisfies the test, and the node is down all the same. |
| Resuming RocksDB after a failed compaction, memtable flush or MANIFEST write | Its Java API has no `resume`. The node still exits then, as after a failed write of the binary log, and its next start frees the ballast. |
