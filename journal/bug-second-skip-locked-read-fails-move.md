# A second SKIP LOCKED read fails a move (open)

**Found by** an independent test of [an earlier fix](bug-skip-locked-job-lost-in-blip.md).

**Symptom.** At `READ COMMITTED`, a routed worker locked job 2, and then job 1, which had been enqueued meanwhile. After a pause of 0.6 s its `COMMIT` got 1213.

**Cause.** The replay holds both locks from its start, so its first read returns job 1.

**Not fixed.** The record would have to name the rows that each statement has locked. No attempt was made.

**Test.** `RouterKnownIssuesTest.workerKeepsTwoJobsThatItHasLockedInDescendingOrder`.
