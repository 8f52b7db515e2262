# Many IS_FREE_LOCK calls kept a routed transaction from moving

**Found by** an independent test of [an earlier fix](lock-check-fails-moved-transaction.md). No release had the bug.

**Symptom.** After 30,000 calls in a transaction, a crash of its node closed the session.

**Cause.** Each call recorded its result, which overflowed the record's 1 MiB.

**Fix.** A replay knows when the session got each lock, from the settings at the transaction's start and the recorded results of `GET_LOCK`. Before that point the lock was free unless the record names another holder.
Only such holders are recorded, once for each name and statement.

**Test.** `SessionMoveFaultTest.transactionWithManyLockTestsOutlivesItsNode`.

**Cost.** If another holder releases a lock between two calls of one statement, and the transaction later takes it, a move gives 1213.
