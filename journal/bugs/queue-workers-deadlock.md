# Queue workers at READ COMMITTED deadlocked

**Found by** a comparison of the lock fixes with MySQL 8.4 under load.

**Symptom.** `SELECT ... WHERE done = 0 ORDER BY id LIMIT 1 FOR UPDATE` got 1213 twice for 428 jobs. MySQL gave none for 522.

**Cause.** A statement that executed again kept the locks of its discarded execution. When inserts committed out of key order, one worker held job 5 and waited for job 4, and another the reverse.

**Fix.** A query releases those locks if it needs none of them, and its transaction has no other locks or writes. [Other cases remain](later-queue-read-deadlocks.md).

**Test.** `QueueWorkerLockTest`.

**Cost.** One more round through the log whenever such a query moves on to another row.
