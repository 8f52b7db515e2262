# DiskFailureTest waited in vain for the ballast's deletion

**Found by** one failure of the test on overloaded cores. Its node's log was not kept.

**Cause.** The test took all blocks at once, and expected the node to delete its ballast. The node measures a roomy volume once a second, and exits if a flush or the
log's next segment needs a block before that. Under a heavy writer that happened in three of four trials. It is the documented behaviour: the next start deletes the ballast.

A second race was only read in the code. A measurement from before the volume was filled could recreate the ballast, and if that allocation failed, the empty file was neither deleted nor extended.

**Fix.** The test first leaves half the ballast's size free, and takes the rest once the ballast is gone. Its assertions are unchanged.
`BallastFile` checks the free space again before it allocates, and extends a file that is too short.

**Tests.** `DiskFailureTest` and `BallastFileTest.failedAllocationIsRepeated`.

**Cost.** None.
