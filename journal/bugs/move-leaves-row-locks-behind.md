# A move left row locks behind for the eviction timeout

**Found by** the project's routed history check on overloaded cores.

**Symptom.** Statements waited 9 to 14 s, although no fault lasted 0.5 s.

**Cause.** From reading, and each shown by a test; the history does not tell how much either contributed. A node keeps the locks of a session that has left for a takeover, and two kinds never got one:

- A lock request of the old node that reached the log behind the takeover was granted to the old attempt. The moved session then waited for its own former self.
- A lock whose response the router had missed was taken over only by the next lock request. `SKIP LOCKED` skipped the row instead, and a replay that differed made no request.

**Fix.** A node releases a departed transaction as soon as it is not the latest attempt in the lock table. Until its first response, a resumed session takes over whatever an
earlier attempt holds before each statement. Both use existing commands, so they need no cluster version.

**Tests.** `RowLockTest.requestOfAnEarlierAttemptThatFollowsTheTakeoverLeavesNoLock`, `SessionMoveFaultTest.repeatedRequestTakesOverTheRowLockOfALateResponse`.

**Cost.** The first request after a move does not combine its read barrier with its lock request, and needs one more round if there are locks to take over. Not measured.
