# A large pipelined batch hangs

**Found by** an independent test of clients. Still open; no fix was tried.

**Symptom.** MariaDB Connector/J 3.5.11 sends a whole batch before it reads a response. With updates of 500 bytes, a batch of 10,000 completes, and one of 20,000 hangs until `net_write_timeout`
closes it. MySQL 8.4 completed 80,000. Through a router, [the hang lasts longer](bug-stalled-routed-client-keeps-locks.md).

**Cause.** `SqlSockets` limits the unsent bytes of a socket to 128 KiB, where MySQL has the kernel's send buffer of up to 4 MiB. Once the output is full, the node or router stops reading,
and the client blocks in its write.

**Test.** `ClientKnownIssuesTest.batchThatIsSentBeforeAnyResponseIsReadCompletes`, which is expected to fail.
