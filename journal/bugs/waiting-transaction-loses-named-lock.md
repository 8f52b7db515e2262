# A routed writer that waits for its node could lose its named lock

**Found by** an independent test of the router.

**Symptom.** A routed session holds a named lock and a row lock, and its replay differs. Its node is paused until it is evicted. If the router is also paused, from 8.5 s to 11 s,
another session gets the named lock and the holder's connection is closed. Without the router's pause, the holder keeps the lock.

**Cause.** This was a regression of [the fix that makes such a transaction wait](blip-fails-routed-writer.md). The session had only the last tenth of `eviction_timeout` to take its named locks to another node.

**Fix.** A lock's row says whether its session is routed. Such a row counts for `eviction_timeout` after its member has left the view, which replaces the rule for [removed members](member-removal-frees-named-lock.md).
A node that returns from its eviction also keeps the row for the takeover, where it used to delete it at once.

**Test.** `LockHolderMoveTest.namedLockOutlastsAnEvictionDuringAPauseOfTheRouter`.

**Cost.** If a routed session cannot move, or its router has failed too, its named locks are free 20 s after its node fell silent instead of 10. Direct sessions are unaffected.
The row has one more byte. No verdict reads it, and earlier releases ignore it, so it needs no cluster version.
