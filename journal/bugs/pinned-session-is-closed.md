# A crash closes sessions that cannot move (open)

**Found by** an independent test of the router.

**Symptom.** The crash of a node closes its routed sessions that have temporary tables or `LOCK TABLES`, or that wait in `GET_LOCK`. A read-only transaction gets 1213 if what it read has changed.
A graceful stop closes the sessions with temporary tables or `LOCK TABLES` too, as an independent test of the router's fixes found.

**Fixed in part.** A session whose only obstacle is its transaction [now continues](transaction-pinned-after-get-lock.md) with 1213.

**Not built.** Temporary rows exist only in their node's memory, so each change would have to reach the router. Table locks have no takeover. A waiter is pinned because its next attempt may commit a lock that no fence covers.
A read-only transaction needs its old snapshot on another node, and nodes keep only the snapshots of their own transactions.

**Test.** `RouterKnownIssuesTest`, expected to fail.
