# An open write locked neither its parent nor its index entries

**Found by** an independent test of transactions.

**Symptom.** After an uncommitted `INSERT`, the `DELETE` of its parent did not wait, nor did `FOR UPDATE` by a non-unique index after an `UPDATE` of its column.

**Cause.** A lock request had only the unique keys of a write.

**Fix.** It has the entries of the other indexes too, up to 1,000 keys in all. The `DELETE` of a parent locks the range of its children in such an index, so it waits for them.

**Rejected.** A shared lock on the parent: it would exclude the increments of that row, and the sale that inserts a booking and then updates its event would deadlock.

**Remains.** A write that sends no request, because its keys are generated or its row is locked already. Those are meant to need no further round.

**Test.** `CrossNodeLockTest.answeredWriteLocksItsParentAndItsIndexEntries` failed before. `TransactionKnownIssuesTest` shows the rest.

**Cost.** Larger requests, and no further round. Speed was not measured.
