# A slow move failed transactions that nobody waited for

**Found by** an independent test of the router.

**Symptom.** With 30% packet loss for 1.5 s, a third of the routed transactions on private rows got 1213.

**Cause.** The old node released a moving transaction's locks after 300 ms, also without a waiter. A second move while the takeover was unanswered released them at once.

**Fix.** The locks [wait for `eviction_timeout`](row-lock-lost-in-short-blip.md), also while a takeover is in flight.

**Tests.** `RowLockTest`: `movableLockAwaitsItsTakeover`, `secondMoveDuringATakeoverKeepsTheLock`.

**Cost.** If the client disconnects during a move, its rows can stay locked for that time.
