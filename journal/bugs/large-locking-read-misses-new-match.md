# A large locking read missed a row that had come to match

**Found by** the fix of [current reads](current-reads-use-old-snapshot.md), which left it open.

**Symptom.** `FOR UPDATE` through a secondary index returned 999 of 1,000 rows.

**Cause.** Once a statement has sent rows it cannot execute again, so it no longer checked the rows that it rejected on the transaction's old snapshot.

**Fix.** Before it sends rows, such a statement moves to a current snapshot and executes again, if nothing that earlier statements read has changed. Otherwise it keeps
checking, and a changed row is error 1213.

**Rejected.** Always moving: a change of any earlier read would give 1213, however unrelated.

**Test.** The three `largeLockingRead` tests of `CurrentReadTest`. The first replaces a comparison with MySQL 8.4 that failed before.

**Cost.** The statement repeats the work before its first output once. Not measured.
