# A write at REPEATABLE READ read its other tables at the old snapshot

**Found by** an independent test of the core.

**Symptom.** `INSERT ... WHERE NOT EXISTS (...)` booked a seat again that was booked since the transaction's snapshot. Joins and subqueries stored outdated values.

**Cause.** These were plain reads, which this level does not certify. InnoDB locks them.

**Fix.** They are certified, and the statement's confirmation restarts it if one has changed.

**Test.** `WriteSourceTest.writeAtRepeatableReadSeesTheLatestCommit`.

**Cost.** They take no lock, so a writer of those rows does not wait. As at `SERIALIZABLE`, the reader gets 1213 if one of its results then differs.
