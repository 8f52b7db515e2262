# A restarted insert was answered although its parent had been deleted

**Found by** a simulation of the [history check's](../independent-check.md#the-history-check-of-release-040) foreign key workload beside `ALTER TABLE`: 3 of about 1,250 inserts in transactions succeeded
after the deletion of their parent had committed. That is **a wrong answer**, where MySQL gives 1452. Their `COMMIT` got 1213, so no orphan was stored.

**Cause.** After two stale executions a statement locks its plain reads instead of validating them. A foreign key check is no plain read, so it was no longer validated at all, although the request for its
reference lock could still queue behind a deletion. The first and last step of one table copy suffice for those two executions, and each makes the statement release its locks.

**Fix.** Such a statement validates the existence of each parent for which it requests a reference lock. That cannot starve it, since it then holds those locks. These reads are never merged into ranges, which any new parent would outdate.

**Test.** `ParentDeletionDuringChangeTest.insertThatTwoChangesHaveRestartedSeesTheDeletion` failed at all three levels.
