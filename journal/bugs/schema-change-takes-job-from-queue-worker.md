# A replay takes a job from its queue worker

**Found by** an independent test (`schema_change_takes_job_from_queue_worker`), which traced the job that recorded histories had seen taken twice. A worker had skipped job 1 and locked job 2. Job 1 became free, `ADD INDEX` made the worker replay,
and the replay chose job 1, so the worker got 1213 and lost job 2.

**Cause.** Only the replay of a move restricted `SKIP LOCKED` to the rows that the statement had locked.

**Fix.** Every replay does.

**Test.** `QueueWorkerLockTest.replayKeepsTheJobThatSkipLockedHasChosen`.

**Cost.** A direct session also records 8 bytes for each row that it locks with `SKIP LOCKED`.
