# Overlapping transactions hold off a change of keys

**Found by** an independent test, as `schema_change_is_held_off`. It stays open, because it follows from two promises of [a change of keys](../publication-waits-for-row-locks.md):

1. It is published only at an instant at which no transaction holds a lock in its table.
2. It delays another transaction's request by at most 1 s.

**Proof.** Let T1, T2, ... each lock a row of their own. T(n+1) requests its lock while T(n) holds one, and T(n) ends 2 s after that request. By 2, T(n+1) has its lock within 1 s, and so before T(n) ends.
By induction every instant has a holder, so by 1 the change is never published. No choice of the attempts' times helps, since the load does not depend on them. Attempts without a gap would be one longer attempt.
Ending a holder with 1213 is excluded, since a waiting table lock fails no transaction.

**Giving up 2** is what MySQL does, and what `LOCK TABLES ... WRITE` around the change does on request. As the default, one idle transaction would stop a sale.

**Giving up 1** was tried where it is easiest. An added index changes no existing key, so the attempt published it without a table lock. The expected failure then passed. But a holder is replayed on the new definition, with a new plan:
one that had read `WHERE price BETWEEN 1 AND 200 LIMIT 1 FOR UPDATE` got another row from the new index, and 1213 at its commit. With the wait it commits. The attempt was dropped, as that client may have charged a card.
Avoiding the replay needs writers that certify only the layout of a table instead of its descriptor, and would still not cover a copy or a dropped index.

**Fixed** is the other part of the report, [DDL that holds off a table lock or other DDL](table-lock-waiter-is-passed.md).

**Test.** `TableLockKnownIssuesTest.schemaChangePrecedesLaterTransactions`, an expected failure. It is the load of the proof.
