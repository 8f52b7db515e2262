# The graceful stop of the applying node stops replication

**Found by** an independent test (`graceful_stop_ends_following`), also in 0.4.0. The status named a valid transaction, which the manual advises an operator to skip.

**Cause.** The applier ignores an interruption within a batch. Its next transaction met the closed worker pool, and any unknown exception counted as a fault of the event.

**Fix.** A stopped applier starts no further transaction, and records no error.

**Test.** `SourceReplicationTest.gracefulStopOfTheApplyingNodeDoesNotStopReplication` failed before.
