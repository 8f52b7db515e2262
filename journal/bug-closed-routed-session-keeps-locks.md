# The locks of a closed routed session stay for 10 s (partly open)

**Found by** an independent test of the router's fixes.

**Symptom.** After a router's SIGTERM or SIGKILL, the row locks and named locks of its sessions stay for 10 s, and `SKIP LOCKED` skips those rows.
After a node's crash, the named lock of a routed session with `LOCK TABLES`, which is closed at once, is free after 21 s instead of at the eviction.

**Cause.** A stopping router closes its channels without closing their streams, so the nodes wait for a takeover.
The second case is the cost of [keeping routed named locks after an eviction](bug-waiting-transaction-loses-named-lock.md): a lock's row does not tell whether its session can move at present.

**Fix.** On SIGTERM the router closes every session as if its client had disconnected, and waits up to 2 s until [the nodes know that](bug-ended-routed-transaction-keeps-locks.md).
After SIGKILL the locks stay by design: a node cannot tell that from a reset connection, after which the session moves with its locks.

**Open.** A session that is closed while it cannot move has no state that another node could resume, so its locks expire. A release by connection id was not built:
such a session may be in DDL or in a commit that no fence covers, which could then take effect under the next holder of its named lock.

**Tests.** `RouterProcessFaultTest.stopOfTheRouterReleasesRowLocks`, and `OrphanedLockTest.stopOfTheRouterReleasesRowLocks` and `stopOfTheRouterDuringACutReleasesRowLocks`.
`evictionReleasesTheNamedLockOfAnUnmovableSession` is expected to fail.

**Cost.** The stop of a router with one session took 0.12 s. It takes up to 2 s if no node answers.
