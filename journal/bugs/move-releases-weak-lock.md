# A move released a weak lock

**Found by** `WeakLockMoveTest` after a change of the router's timing. With other seeds it failed in 6 of 200 runs.

**Symptom.** A routed transaction inserted a child row, and moved while its first node was alive. A `DELETE` of the parent then did not wait for it. The data stayed right, since the writer got 1213.

**Cause.** A node keeps the locks of a departed session only if a response has reported them, and a weak lock is granted after its response. The first node therefore released it.
The probe had meanwhile seen that lock in the table, and so did not request it after the takeover.

**Fix.** A response with outstanding weak locks counts as a report, so they stay for the takeover. A probe also requests the weak locks that its original holds.

**Tests.** `WeakLockMoveTest.lockThatWasGrantedAfterItsResponseSurvivesTheMove`, and `rollbackAfterTheMoveLeavesNoLock` for the opposite mistake.
