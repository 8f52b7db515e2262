# Many large statements fail together, and stall their node

**Found by** an independent test. 100 connections that sent `(a, b) IN` lists of 4,000 pairs to a node with a heap of 1 GiB nearly all got 1041, and delayed a point read by seconds.

**Cause.** A slot bounds how many statements plan at once. Each then gave its slot to the next planner, and kept its plan while it waited to execute, until the plans had used up the statements' memory.

**Fix.** `LargeStatementQueue` admits a text above 32 KiB before it is parsed, while the earlier ones hold less than a third of that memory. An admission counts for 5 s at most, so a blocked statement cannot stop the queue.

One run each, on three busy cores. Each connection sends two statements.

| | Succeeded before | After | Slowest point read before, s | After |
|---|--:|--:|--:|--:|
| 100 connections, 4,000 pairs, cold node | 20 of 200 | 200 | 6.8 | 1.4 |
| The same again | 22 of 200 | 200 | 0.24 | 0.14 |
| 30 connections, 40,000 pairs | 1 of 60 | 60 | 0.39 | 0.50 |

**Cost.** Behind blocked statements that fill that third, a large statement waits for up to 5 s. Sessions that hold locks are not queued, and can still get 1041.

**Test.** `LargeStatementQueueTest`. Its query did not wait before.
