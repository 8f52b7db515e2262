# A routed writer that waits for its node can lose its named lock (open)

**Found by** an independent test of the router.

**Symptom.** A routed session holds a named lock and a row lock, and its replay differs. Its node is paused until it is evicted. If the router is also paused, from 8.5 s to 11 s,
another session gets the named lock and the holder's connection is closed. Without the router's pause, the holder keeps the lock.

**Cause.** This is a regression of [the fix that makes such a transaction wait](bug-blip-fails-routed-writer.md). The session has only the last tenth of `eviction_timeout` to take its named locks to another node.

**Open.** No fix was tried. That fix stays, because the bug that it removed took only one pause of 0.5 s.

**Test.** `RouterKnownIssuesTest.namedLockOfAWaitingWriterOutlastsAnEviction`, expected to fail.
