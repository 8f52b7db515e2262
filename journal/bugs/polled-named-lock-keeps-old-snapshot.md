# A function that polls for a named lock reads an old snapshot

**Found by** an independent test of the fix for named locks in functions (`polled_named_lock_keeps_old_snapshot`). At `READ COMMITTED` a seat was sold twice.

**Cause.** A statement is executed again for at most 64 locks, and refused requests counted although they repeat nothing.

**Fix.** Only grants count.

**Test.** `NamedLockSnapshotTest.readAfterManyRefusalsSeesThePreviousHolder`.
