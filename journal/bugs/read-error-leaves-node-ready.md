# A node whose disk failed its reads stayed ready

**Found by** an independent test, which saw it once. It repeats on an idle node whose loop device is shrunk to nothing.

**Symptom.** Every query that read the disk got 1105, while `/ready` answered 200.

**Cause.** A reader reported only corruption to the applier. An I/O error ended its statement, and an idle node has no write that would fail.

**Fix.** `Database.translateReadFailure` also reports an I/O error, and the node exits with the cause at the applier's next tick. The store is not marked as corrupt.
An I/O error of another operation, such as a backup, is treated as before.

**Test.** `StoreReadFailureTest`. The real node exited within a second of the first failed query.

**Cost.** A single failed read restarts the node.
