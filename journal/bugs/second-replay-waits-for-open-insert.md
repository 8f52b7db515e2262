# A second replay waits for an uncommitted insert

**Found by** an independent test of the [insert locks](read-committed-lock-misses-open-insert.md), before their release.

**Symptom.** Nine clients each scanned one index range for an absent value, and inserted into that range. 7 of 81 commits got 1213 for a lock cycle; before the insert locks, 5 of 96.

**Cause.** From its second replay on, a transaction locks every range that it has scanned, at any isolation level, while it keeps the locks of its own inserts.
Inserts of generated keys now [lock their index entries](write-omits-parent-and-index-locks.md), so it waits for those too.

**Open.** No fix was tried. Without the range locks such a transaction can starve.

**Test.** `LockConflictKnownIssuesTest.secondReplayCommitsBesideAnUnrelatedInsert`.

## Closed

The locks on plain reads only prevent starvation, so their failure need not fail the transaction. After a deadlock, or a wait of one second for each locking replay so far, the replay takes only its other locks.
At first it went on without those too. A holder of the parent that its failed insert had checked then rejected each of 1,000 commits, where the deadlock had to be reported; `InterleavingTest` found that.
The growing wait keeps a transaction from starving behind holders that each stay for longer than a second. Taking only the free locks was rejected: a range with a steady flow of inserts is never free.

The replay's request can still be part of a cycle that another transaction closes, as its shared locks would be in InnoDB at `SERIALIZABLE`.
