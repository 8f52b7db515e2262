# A small commit of increments ended every node

**Found by** a design review, and shown by an independent stress test.

**Symptom.** A transaction incremented 500 small rows. Another client stored 1 MB in another column of each. The commit, a writeset of 40 KB, ended all
nodes with OutOfMemoryError, and so did each restart.

**Cause.** Every node rebuilds the current row of a delta. The certifier kept all rebuilt rows, and so did the batch, the write buffer and the binary log's
reader of previous values. Every limit on heap and disk space measured the payload.

**Fix.**
- From cluster version 4, a writeset conflicts if its rebuilt rows exceed twice the results that it carries, plus 4 KiB. A bound relative to the payload also
  covers many small writesets in one batch, and the disk check. A constant bound would cover neither.
- Below version 4 the verdict must stay, since a node may have reported it. Results beyond the bound are evaluated once for the verdict and the hash, and again,
  one at a time, for the store. The capture of changes evaluates them at each use.
- The write buffer would still have held them all, so beyond two thirds of the store's heap it keeps values in an unlinked file.

Three nodes with 400 MB heaps that release 0.2.0 had left in the crash loop started with the fix, and each had all 501 increments.

**Rejected.** A flush in the middle of the entry: the group's position is known only at the end of a batch, and a backup of that flush would hold half a
transaction. Writing to RocksDB without a recovery point: a crash of all nodes would then leave no valid store.

**Also searched.** Lock entries ([long keys](long-lock-keys-exhaust-heap.md)). Lock history, maxima and catalog writes are proportional to the payload.

**Tests.** `GuardedDeltaTest.deltaOnARowThatHasGrownFarBeyondItsWritesetConflicts`, `GrownRowTest`, `SpillFileTest`.

**Cost.** A certification rule at version 4, and one replay for such a transaction. Applying such an entry of an old log needs free disk space for its
uncompressed rows, which returns after a garbage collection. Speed was not measured.
