# The insert of a child ignores the lock of its parent (open)

**Found by** an independent test of the core.

**Symptom.** A transaction locks an event with `FOR UPDATE` and counts no bookings. Another session's booking of that event commits at once, where MySQL 8.4 waits. At `READ COMMITTED` the holder's
`DELETE` of the event then removes the booking by its cascade. At `REPEATABLE READ` an `UPDATE` that relies on the count commits. At `SERIALIZABLE` the holder gets 1213.
`FOR UPDATE NOWAIT` of a parent also ignores the open insert of a child.

**Cause.** A foreign key check is a certified reference to the parent's key columns. It neither waits for a lock of the parent nor conflicts with one.

**Open.** No fix was tried. A shared lock [was rejected](bug-write-omits-parent-and-index-locks.md) because of hot counters; a reference that only waits for `FOR UPDATE` may avoid that cost.

**Test.** `MissingLockKnownIssuesTest.insertOfAChildWaitsForTheLockOfItsParent`, expected to fail.
