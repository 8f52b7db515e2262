# An open write locked neither its parent nor its index entries

**Found by** an independent test of transactions.

**Symptom.** After an uncommitted `INSERT`, the `DELETE` of its parent did not wait, nor did `FOR UPDATE` by a non-unique index after an `UPDATE` of its column.

**Cause.** A lock request had only the unique keys of a write.

**Fix.** It has the entries of the other indexes too, up to 1,000 keys in all. The `DELETE` of a parent locks the range of its children in such an index, so it waits for them.

**Rejected.** A shared lock on the parent: it would exclude the increments of that row, and the sale that inserts a booking and then updates its event would deadlock.

**Second fix.** A write whose keys are generated, or whose row is locked already, sent no request. It now does if it writes an index entry.
A [large write](large-insert-does-not-exclude.md) locks the new entries that fit in its request.

**Test.** `answeredWriteLocksItsParentAndItsIndexEntries` and `writeWithoutALockRequestLocksItsParentAndItsIndexEntries` of `CrossNodeLockTest` failed before.
Two tests of `ConcurrentWriteTest` and one of `PendingChangeTest` relied on the missing lock. One now counts the requests for a table without an index too, and the others race two autocommit statements.

**Cost.** Larger requests, and a round through the log for those two kinds of write. An insert of generated keys can now take part in the third [deadlock unlike InnoDB's](writes-deadlock-unlike-innodb.md). Speed was not measured.
