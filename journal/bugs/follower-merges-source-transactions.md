# The follower's merged commits hid rows from the binary log

**Found by.** An independent acceptance test.

**How it showed.** A row that one source transaction inserted and the next deleted never reached a consumer of the cluster's binary log.

**Cause.** `SourceApplier` commits many source transactions at once, and the log has a commit's net changes.

**Fix.** While the log is on, each is a commit of its own. A merged commit certifies the variable that turns the log on, so none can slip in after it.

**Tests.** `SourceDialectTest.binaryLogKeepsTheTransactionsOfABacklogApart`.

**Cost.** With the log on, the follower applies one source transaction per commit latency. Not measured.
