# A blip gave a routed worker's job to a second worker

**Found by** an independent check of clients' histories.

**Symptom.** A worker held job 2 from `FOR UPDATE SKIP LOCKED`, job 1 was enqueued, and its node paused for 0.6 s. It got 1213, and another worker received job 2.

**Cause.** The replay on the next node chose job 1, differed, and released the locks.

**Fix.** A move takes the locks over before its replay, and they include every row that `SKIP LOCKED` has returned. The replay now skips all other rows, as if another transaction held them.

**Rejected.** Staying on the paused node when a trial replay differs, which makes the worker wait and does not help in a crash.

**Limit.** A replay can still differ if the transaction itself has later locked an earlier row that matches.

**Test.** `SessionMoveFaultTest.movedWorkerKeepsItsJobAlthoughAnEarlierOneHasAppeared`.

**Cost.** None is expected; not measured.
