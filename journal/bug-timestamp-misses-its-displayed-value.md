# A TIMESTAMP of the repeated hour does not equal its own text

**Found by** an independent test of [the fix for that hour](bug-timestamp-shifts-in-repeated-hour.md), and still open.

**Symptom.** At `Europe/Berlin`, a row that got `CURRENT_TIMESTAMP` in the second 02:11 of 2024-10-27 displays `02:11:00`. From the end of that hour on,
`WHERE id = 2 AND at = '2024-10-27 02:11:00'` misses it, so an optimistic `UPDATE` never succeeds. During that hour, the same holds for the rows of the first
occurrence. MySQL 8.4 finds both if the column has no index.

**Cause.** A comparison converts the local time to one instant, where MySQL converts the column to a local time. Before that fix only rows from a session in another
zone were missed, because a session in the named zone could not store the second occurrence.

**Why it is open.** Undoing that fix stores times an hour early for good, which is worse. Always comparing with the first occurrence makes `at <= NOW()` miss the
row just inserted. Comparing local times needs two ranges of an index for one bound, and the same rule in `IN` lists and hash joins. That was not attempted.

**Test.** `TimestampKnownIssuesTest`.
