# A repeated request left the row lock of its first attempt

In an independent test (`moved_request_leaks_row_lock`), `SKIP LOCKED` skipped a free seat for 10 s after a blip of 0.5 s.

## Cause

The next node adopts the locks of one owner id, and each transaction has the next id. A `CALL` or a request with several statements can begin and roll back transactions without an outcome,
so its attempts use different ids: after a repeated segment, or after a replay that finds its locks rolled back.

## Fix

Before such a request runs on a new node, it releases the earlier attempts' locks under every id of its connection but that of the open transaction. Its statements wait for that.
After any first request, locks of the current id that it did not adopt are released too. `OrphanedLockTest` has five such requests.

Rejected: doing so for every moved request, since the search visits all holders of the lock table; and an index by connection, which every lock request would have to maintain.
A repeated request that begins its own transaction now takes two more rounds if its first attempt had locks, and a waiter may get the row first.
