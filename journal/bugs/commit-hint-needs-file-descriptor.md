# A node exits when clients hold all its file descriptors

**Found by** an independent test of the [commit hint](holder-discards-lost-commit.md), which introduced it before any release.

**Symptom.** With `ulimit -n 1024`, a node exited at 921 client connections with `log/hint: Too many open files`. Before the hint, it only stopped accepting connections for those seconds.

**Cause.** `HintStore` opened its file for each write, four times a second, and a failed write of the log stops the node.

**Fix.** The file stays open. A new log segment or a flush of the store takes one of the [reserved descriptors](clients-exhaust-file-descriptors.md).

**Test.** `SegmentedLogTest.writingAHintOpensNoFile` failed before.

**Cost.** One file descriptor.
