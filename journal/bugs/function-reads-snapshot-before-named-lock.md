# A function read a snapshot from before its wait for a named lock

**Found by** an independent test (`function_reads_snapshot_before_named_lock`). Two buyers got one seat under `GET_LOCK`.

**Cause.** A statement takes its snapshot when it starts, and `GET_LOCK` made it unrepeatable. InnoDB takes it at the first plain read.

**Fix.** The statement is executed again on the latest snapshot after a grant, and `NamedLockRequests` gives that execution the earlier results. Its row locks so far are taken before the wait, or an update with a trigger would invert their order. Moving the snapshot within the execution was rejected: open cursors and the unrecorded reads of a single query would mix two snapshots. The cost is one more execution for each lock.

**Test.** `NamedLockSnapshotTest`.
