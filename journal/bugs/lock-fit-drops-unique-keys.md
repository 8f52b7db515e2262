# The lock table dropped the locks of a claim

`lock_fit_drops_unique_keys`, suspected in a review and **found by** an independent test of that suspicion.

**Symptom.** An insert of 450 rows succeeded, and another node inserted one of its keys without a wait. Other transactions had half filled the lock table while its request was on its way.

**Cause.** `LockCapacity.fitRequest` took every request with over 1,000 insert locks for a large insert, and omitted all of them without room. But a claim also carries the ungranted weak locks of earlier statements.
A large insert also lost a whole request of up to 10,000 keys if a single one did not fit.

**Fix.** From cluster version 6 the origin flags the locks that may be omitted, and the table omits no others. Of those it takes the first that fit.

**Tests.** `ImportLockTest.claimKeepsItsLocksIfOtherRequestsHalfFillTheTableFirst` and `largeInsertLocksTheKeysThatFitInHalfOfTheTable`.

**Cost.** A new flag in the log. A large insert can send one more request than before.
