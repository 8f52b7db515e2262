# Removing a member freed the named lock of a routed session

**Found by** an independent test of the core.

**Symptom.** A routed session held a named lock and had a read-only transaction whose data had changed. After `member remove` of its node, a waiter got the lock and the holder's connection was closed.
After SIGTERM the session kept both.

**Cause.** A removed member leaves the view without the drain of a graceful stop, and its lock rows then no longer counted. The session does not move before that, because its transaction is open.

**Fix.** Each node counts the named locks of a removed member for `eviction_timeout` after it has applied the removal, as the lock table does for row locks. The session takes its locks over in that time.
No verdict depends on this, so it needs no cluster version.

**Test.** `LockHolderMoveTest.namedLockOfARemovedMemberAwaitsItsTakeover`.

**Cost.** The named locks of the member's direct sessions lasted that long too, until [rows recorded whether their session is routed](waiting-transaction-loses-named-lock.md). The transaction still gets 1213 if its replay differs.
