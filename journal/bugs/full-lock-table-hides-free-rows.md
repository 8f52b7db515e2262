# SKIP LOCKED skipped free rows while the lock table was full

**Found by** an independent test of transactions.

**Symptom.** A large `SKIP LOCKED` returned too few rows, and `NOWAIT` reported a free row as locked.

**Cause.** The table refused a key for want of room in the same way as a locked key.

**Fix.** It tells the origin, and the statement fails with 1206, as in InnoDB when its lock memory is exhausted. The table grants the same locks as before, so this needs no cluster version.

**Rejected.** Ranges in place of the keys: they would hide free rows from the other readers.

**Remains.** The error, as `full_lock_table_refuses_free_rows`.

**Test.** `CurrentReadTest.skipLockedFailsInsteadOfSkippingFreeRowsWhenTheLockTableIsFull`.

**Cost.** Such a read gets an error where it got a part of its rows.
