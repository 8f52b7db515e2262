# A replay takes a job from its queue worker

**Found by** an independent test (`schema_change_takes_job_from_queue_worker`), which traced the job that recorded histories had seen taken twice. A worker had skipped job 1 and locked job 2. Job 1 became free, `ADD INDEX` made the worker replay,
and the replay chose job 1, so the worker got 1213 and lost job 2.

**Cause.** Only the replay of a move restricted `SKIP LOCKED` to the rows that the statement had locked.

**Fix.** Every replay does.

**Test.** `QueueWorkerLockTest.replayKeepsTheJobThatSkipLockedHasChosen`.

**Cost.** A direct session also records 8 bytes for each row that it locks with `SKIP LOCKED`.

## The first fix gave a wrong answer

An independent test of it (`replay_finds_no_seat_with_skip_locked`) changed a value that a procedure had read into a variable. The replay searched another section, could choose only the original's seat, and committed "sold out".
`UpdatedParentDeletionTest` also failed, because a replay repeated an empty result and then deleted the child that it had missed.

A replay now fails with 1213 unless it finds every row of the original again, which also holds for moves. If the original found none, a local replay may choose any. A move may not, because it already holds the rows of later statements,
so a routed call that found nothing, moves, and meanwhile reads another filter value still finds nothing. `QueueWorkerLockTest.replayForAnotherQueueDoesNotMissItsJobs` failed in both cases.

A further test (`replay_misses_additional_seats_with_skip_locked`) raised the statement's `LIMIT` instead, and the replay reported too few seats. In a local replay every row is now eligible once those of the original
have been locked again, which includes the empty original. `replayWithAHigherLimitFindsFurtherJobs` failed before. A move still gets no further rows.
