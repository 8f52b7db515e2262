# Slow readers retained RocksDB's memtables

**Found by** an independent test, `slow_readers_retain_memtables`.

**Symptom.** Native memory grew by all that the cluster wrote while clients streamed large results slowly.

**Cause.** An iterator pins the memtable that was active when it was opened, and a scan kept its iterator for as long as its client read.

**Fix.** Each flush closes the iterators that are not in a step. The cursor opens a new one at its key, on the same snapshot. A client that has stopped runs no code, so the cursor cannot do that by itself.

**Test.** `RocksCursorTest`.

**Cost.** An uncontended lock for each step outside the range cache, and one seek for each open scan and flush.
