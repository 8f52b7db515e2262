# The listing of a long archive exhausts the heap

**Found by** an independent test (`archive_listing_exhausts_heap`). With 2,419,200 objects in S3 and 900 MiB of heap, a node exited at each start.

**Cause.** Every listing was collected in two maps before it was filtered.

**Fix.** Listings are streamed. A start, the check of a backup and pruning keep 16 files for each member, and a restore also those of its range. A start still takes one request for each 1,000 objects.

**Test.** `HistoryVerifierTest.onlyTheNewestFilesOfALongArchiveAreKeptInMemory`.
