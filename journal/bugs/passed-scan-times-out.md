# A scan that `SKIP LOCKED` workers keep passing times out (open)

**Found by** an independent test of [the fix for waiting scans](waiting-scan-hides-free-rows.md), which caused it.

**Symptom.** Eleven workers each hold the first free of 5,000 rows for 20 ms. With a timeout of 5 s, two of six updates of all rows got 1205. MySQL 8.4 took up to 18 s, without an error.

**Cause.** The range is one lock, so the waits for all workers count towards one `innodb_lock_wait_timeout`. InnoDB starts it again at each row.

**Open.** No repair was tried. The fix stays, since without it the workers find no free row.

**Test.** `QueueWorkerLockTest.timeoutOfAScanAppliesToEachHolder`, expected to fail.
