# ALTER TABLE with LOCK failed, yet took effect

Found by an independent test of refusals under faults. `ALTER TABLE ... LOCK = SHARED` on a node that was cut off got 1047, and another node
completed it seconds later.

**Cause:** the statement commits its pending change, and then takes the table lock. Only failures after that were turned into an unknown outcome.

**Fix:** a failure to take the lock is handled like an interruption of the change. An SQL error cancels it, and the loss of the quorum closes the
connection. Taking the lock first was rejected, because a change that visits no row needs none.

**Test:** `LockedAlterationTest`.

**Cost:** a change that another node continues runs without the lock, as after a crash.
