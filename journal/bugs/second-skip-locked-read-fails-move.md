# A second SKIP LOCKED read failed a move

**Found by** an independent test of [an earlier fix](skip-locked-job-lost-in-blip.md).

**Symptom.** At `READ COMMITTED`, a routed worker locked job 2, and then job 1, which had been enqueued meanwhile. After a pause of 0.6 s its `COMMIT` got 1213.

**Cause.** The replay holds both locks from its start, so its first read returns job 1.

**Fix.** From cluster version 4, the record of a routed transaction has a hash of each row that a statement has locked with `SKIP LOCKED`. In a move, that statement skips all other rows.

**Test.** `SessionMoveFaultTest.workerKeepsAJobThatItsEarlierSkipLockedReadWouldNowReturn` and `workerKeepsAJobThatItHasSkippedBefore`.

**Cost.** 8 bytes per row count towards the record's 1 MiB.
