# The locks of a closed routed session stay for 10 s

**Found by** an independent test of the router's fixes.

**Symptom.** After a router's SIGTERM or SIGKILL, the row locks and named locks of its sessions stay for 10 s, and `SKIP LOCKED` skips those rows.
After a node's crash, the named lock of a routed session with `LOCK TABLES`, which is closed at once, is free after 21 s instead of at the eviction.

**Cause.** A stopping router closes its channels without closing their streams, so the nodes wait for a takeover.
The second case is the cost of [keeping routed named locks after an eviction](waiting-transaction-loses-named-lock.md): a lock's row does not tell whether its session can move at present.

**Fix.** On SIGTERM the router closes every session as if its client had disconnected, and waits up to 2 s until [the nodes know that](ended-routed-transaction-keeps-locks.md).
After SIGKILL the locks stay by design: a node cannot tell that from a reset connection, after which the session moves with its locks.

**Sessions that cannot move** have no state that another node could resume, and may be in DDL or in a commit that no fence covers. After the fence of such a stream, the router
sends the login's signed ticket to a healthy node, as the body of a `CLOSE` on a new stream. Release 0.3.0 ignores frames of unknown streams, so that needs no negotiation.

- The node broadcasts the notice that `KILL` uses. From then on the connection's named locks count like those of a direct session: until their node has closed the session or left the view,
  and while a schema change of it runs. A tombstone row would have cost a commit for each session, and a rule for its deletion.
- It takes the row locks over and releases them at once, since a commit that has lost its locks is rejected. To find them, a lock owner id now starts with the connection id.
  The router's copy of the status could not serve: it is stale after a lost response. Nor could the stream, which the lock table does not store.

**Tests.** `RouterProcessFaultTest.stopOfTheRouterReleasesRowLocks`, and `OrphanedLockTest.stopOfTheRouterReleasesRowLocks` and `stopOfTheRouterDuringACutReleasesRowLocks`.
For the others, `evictionReleasesTheNamedLockOfAnUnmovableSession`, `disconnectDuringACutReleasesTheLocksOfAPinnedSession` and `restartReleasesOnlyTheRowLocksOfAnUnmovableSession`.

**Cost.** The stop of a router with one session took 0.12 s. It takes up to 2 s if no node answers.
