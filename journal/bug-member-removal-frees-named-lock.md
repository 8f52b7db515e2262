# Removing a member frees the named lock of a routed session (open)

**Found by** an independent test of the core.

**Symptom.** A routed session holds a named lock and has a read-only transaction whose data has changed. After `member remove` of its node, a waiter gets the lock and the holder's connection is closed.
After SIGTERM the session keeps both.

**Cause.** A removed member leaves the view without the drain of a graceful stop, and its lock rows then no longer count. The session does not move before that, because its transaction is open.

**Open.** No fix was tried.

**Test.** `RoutedLockKnownIssuesTest.namedLockOutlastsTheRemovalOfItsMember`, expected to fail.
