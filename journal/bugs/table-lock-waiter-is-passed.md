# Later statements passed a waiting table lock

**Found by** independent tests. One `LOCK TABLES` waited 77 s on an overloaded cluster with routers. Constant DDL held off `FLUSH TABLES WITH READ LOCK`, which was recorded as part of `schema_change_is_held_off`.

**A wrong guess.** The report suspected moves. A routed `LOCK TABLES` pins its session before it queues, so it cannot move. That the first cause below was the report's is an inference.

**Causes and fixes.**

1. The other nodes revoke the waits of a node that is silent for 150 ms, and it queues again at the end. Waits in the queue of a table are no longer revoked: a table lock has to wait for that node anyway.
2. `ALTER TABLE` did not queue, and waiters only polled for a moment without a pending change. If it visits rows or has to wait, it now takes a turn like `CREATE TABLE ... SELECT`, until its change is recorded.

| Real processes, one run each | Before | After |
|---|---|---|
| Five lockers that hold for 0.3 s. The node of one pauses for 0.25 s in every 0.55 s, for 15 s. | That one got 1 lock, after 16.1 s; the others 29 | It got 6, each within 2.8 s; the others 25 |
| Four clients copy three tables without a pause: 3 `FLUSH TABLES WITH READ LOCK` and 2 `LOCK TABLES`, with a timeout of 10 s | All got 1205 | 1.5 to 4.0 s |
| The longest of those copies, with its wait | 27 s | 7.3 s |

**Cost.** As in MySQL, such an `ALTER TABLE` waits behind a waiting `FLUSH TABLES WITH READ LOCK`. If a node fails while its statement is in a table's queue, the statements that lock that table
wait for its return or eviction, as they would anyway. At first DDL did too, which was [a new bug](ddl-waits-for-failed-waiter.md).

**Tests.** `TableLockQueueTest`.
