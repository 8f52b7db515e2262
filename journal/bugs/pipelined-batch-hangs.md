# A large pipelined batch hangs

**Found by** an independent test of clients.

**Symptom.** MariaDB Connector/J 3.5.11 sends a whole batch before it reads a response. With updates of 500 bytes, a batch of 10,000 completes, and one of 20,000 hangs until `net_write_timeout`
closes it. MySQL 8.4 completed 80,000. Through a router, [the hang lasts longer](stalled-routed-client-keeps-locks.md).

**Cause.** `SqlSockets` limits the unsent bytes of a socket to 128 KiB, where MySQL has the kernel's send buffer of up to 4 MiB. Once the output is full, the node or router stops reading,
and the client blocks in its write.

**Fix.** `SqlSockets.setReading` lifts that limit while a socket's input is stopped. A slow reader that does not pipeline keeps it.

A batch whose responses exceed the kernel's buffers still ends at `net_write_timeout`, as in MySQL. Their size depends on the link: 30,000 updates complete over loopback,
and over a virtual Ethernet link they fail on both a node and MySQL 8.4.

**Tests.** `PipelinedBatchTest` and `RoutedPipelinedBatchTest`.

**Cost.** Up to 4 MiB of kernel memory for a client that pipelines 64 KiB and does not read, and a system call whenever input stops or resumes. Speed was not measured.
