# A table lock outlasted its timeout, and made others time out in a blip

**Found by** an independent test, as `lock_tables_ignores_timeout` and `table_lock_times_out_in_blip`.

**Symptom.** With `lock_wait_timeout = 1`, `LOCK TABLES` took up to 30 s after a member's quick reboot, and writers got 1205 behind it. In a blip they did too.

**Cause.** The wait until every node has applied the lock had no timeout, and the lock already excluded others. All other waits counted real time.

**Fix.**

- Every wait of `lock_wait_timeout` reads the `LockWaitTicker`. It stops while a node of the view is unreachable or lags, for at most `eviction_timeout` per fault, and counts a pause of its own process as 100 ms.
  That covers statements behind a lock, the queue of the lockers, their wait for row locks, DDL, and `read_only`.
- The wait for all nodes has that timeout, and then releases the lock.
- The wait for a rebooted member's previous process now precedes the lock, so it excludes nobody.

Stopping the clock only if the *holder's* node is impaired was rejected: the holder may itself wait for a third node. The attempts of a change of keys keep real time, which bounds the delay of writers.

**Result.** On three members and a replica, five statements with a timeout of 1 s got no error in each of six pauses and cuts of 6 s: of the holder's node, the waiters', a third member and the replica. After a reboot both kinds of lock
got 1205 after 1.01 s, and a concurrent write succeeded.

**Cost.** During any node's blip, and the 10 s after a crash, these waits do not time out, even if that node is not their cause. A waiter [blocks nobody](ddl-waits-for-failed-waiter.md) in that extra time. A blip is noticed after 0.1 to 0.5 s, or 1 s for an idle replica, and that much counts.

**Unchanged.** `innodb_lock_wait_timeout` counts a blip once the request is queued, and `GET_LOCK` counts real time.

**Tests.** `TableLockTimeoutTest`, `LockWaitTickerTest`.
