# DDL and writes waited for a failed node behind a waiting table lock

**Found by** a review of the fixes of [the queue](table-lock-waiter-is-passed.md) and [the timeouts](table-lock-timeouts.md) of table locks, before their release. They broke the promise that a minority's fault does not stop the majority.

**Causes and fixes.**

1. Every `ALTER TABLE` queued with the table locks, so it waited for a failed node's waiter, and for a healthy waiter that needed that node. It and `CREATE TABLE ... SELECT` now pass the queue once any node has been silent, or has lagged, for 150 ms,
   and while a rebooted member's previous process may run. No table lock can be granted then.
2. Instant and invalid changes queued too, although they starve nobody. An `ALTER TABLE` now first runs without a turn. It queues only if it has to wait, or if a queue is in use and it would leave a change pending or its own table is locked or changing.
3. A blip stops the clock of `lock_wait_timeout`. A `LOCK TABLES` that waited for a failed node's row therefore stayed queued, and later writers behind it. `FLUSH TABLES WITH READ LOCK` and the attempts of `DROP TABLE` can block others in the same way.
   Once the timeout has passed in real time, they now wait for the end of the fault without a request.

Revoking a silent node's waits again was rejected: it frees neither the head of the queue, which holds its turn, nor DDL behind a healthy waiter. Undoing the queueing would let constant DDL starve table locks again.

| Three real processes, one run each | 0.4.0 | Before | After |
|---|---|---|---|
| A waiting `FLUSH` has its node paused for 5 s: `ADD COLUMN`, an invalid change, and `ADD KEY` on another table | 0.02 to 0.16 s | 5.2 to 5.9 s | 0.01 to 0.08 s |
| The same after a crash of that node | 0.01 to 0.04 s | 9.6 to 10.4 s | 0.01 to 0.08 s |
| `CREATE TABLE ... SELECT` after that crash | 9.2 s | 9.2 s | 0.07 s |
| No fault, and a `FLUSH` waits for 4 s: `ADD COLUMN` and an invalid change | 0.04 s | 4.5 s | 0.04 s |
| The same: `ADD KEY` | 0.14 s | 3.9 s | 3.6 s |
| `LOCK TABLES` with a timeout of 1 s waits for a row of a node that pauses for 6 s: an `UPDATE` of another row, 2 s later | 0.05 s | 4.3 s | 0.04 s |
| Two `FLUSH` and a `LOCK TABLES` beside constant copies, with a timeout of 10 s | 1205 | 2.2 to 6.2 s | 2.8 to 3.8 s |

**Cost.** While a node lags all the time, DDL keeps no order and can starve a table lock, as in 0.4.0. An `ALTER TABLE` that queues is planned twice.

**Unchanged.** With all nodes healthy, a change that visits rows follows a waiting table lock whatever that waits for, even the session of a silent router. A statement that waits for a table gets its 1205 only after a blip.

**Tests.** `TableLockQueueTest`, `TableLockTimeoutTest.waiterBlocksNobodyWhileABlipExtendsItsTimeout`.
