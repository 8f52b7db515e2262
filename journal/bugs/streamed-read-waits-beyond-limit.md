# A streamed locking read waits beyond its limit (open)

**Found by** an independent test of the [insert locks](read-committed-lock-misses-open-insert.md), which caused it.

**Symptom.** At `READ COMMITTED`, `LIMIT 2000 FOR UPDATE` with 6 MB of rows gets 1205 for an uncommitted insert after the last of them. MySQL does not wait.

**Cause.** A statement that has sent rows cannot execute again, so it first waits for the inserts in the whole rest of its range.

**Open.** No fix was tried. Without that wait it would miss rows, which is worse.

**Test.** `RouterKnownIssuesTest.largeResultIgnoresAnInsertBeyondItsLimit`.
