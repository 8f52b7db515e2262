# ALTER TABLE with LOCK took another session's table lock

Found by an independent test of pauses. A node paused for 7.5 s just after `ALTER TABLE ... LOCK = EXCLUSIVE` had recorded its change. Another node
completed it, and a session there got `LOCK TABLES`. That session was closed when the first node resumed.

**Cause:** the statement wrote its lock without a check, because its pending change keeps other holders out. That change had ended.

**Fix:** it takes the lock only while the table has a pending change and no excluding lock. If the change has ended, it only reads the outcome.

**Test:** `LockingChangeTest.changeThatHasEndedTakesNoLock`.

**Cost:** one more read barrier after a failed attempt.
