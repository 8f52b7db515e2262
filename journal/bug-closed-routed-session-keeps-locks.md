# The locks of a closed routed session stay for 10 s (open)

**Found by** an independent test of the router's fixes.

**Symptom.** After a router's SIGTERM or SIGKILL, the row locks and named locks of its sessions stay for 10 s, and `SKIP LOCKED` skips those rows.
After a node's crash, the named lock of a routed session with `LOCK TABLES`, which is closed at once, is free after 21 s instead of at the eviction.

**Cause.** A stopping router closes its channels without closing their streams, so the nodes wait for a takeover.
The second case is the cost of [keeping routed named locks after an eviction](bug-waiting-transaction-loses-named-lock.md): a lock's row does not tell whether its session can move at present.

**Open.** No fix was tried. A stopping router could first send `CLOSE` for each stream.

**Tests.** `OrphanedLockTest.stopOfTheRouterReleasesRowLocks` and `evictionReleasesTheNamedLockOfAnUnmovableSession`, expected to fail.
