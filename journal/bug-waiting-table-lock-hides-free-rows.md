# A waiting table lock hides all free rows from `SKIP LOCKED` (open)

**Found by** an independent test of the core.

**Symptom.** While `LOCK TABLES` waits for one locked row, `SKIP LOCKED` returns no row. In MySQL the read waits for the table, unless its transaction has locked a row there.

**Cause.** The table lock queues for the whole index, like [a scan](bug-waiting-scan-hides-free-rows.md).

**Open.** The fix for scans leaves it out, since the workers of a queue would starve it. The read would have to wait, which it cannot yet.

**Test.** An expected failure in `MissingLockKnownIssuesTest`.
