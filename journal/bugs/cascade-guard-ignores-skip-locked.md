# A cascade deletes a child that `SKIP LOCKED` has missed

**Found by** an independent test of [parent locks](child-insert-ignores-parent-lock.md), which caused it.

**Symptom.** A transaction writes a child, updates its parent, and reads the children with `SKIP LOCKED`, which omits another transaction's uncommitted child.
After that commit, its `DELETE` of the parent cascades to this child without an error.

**Cause.** `CascadeGuard` counted only plain reads as uncertified, but the rows that `SKIP LOCKED` omits are not certified either.

**Fix.** Every `SKIP LOCKED` scan and lookup counts, also one in a join that finds no row. The `DELETE` gets 1213.

**Cost.** Such a transaction is replayed if it deletes a child that was committed after the read.

**Test.** `UpdatedParentDeletionTest.cascadeKeepsAChildThatSkipLockedMissed`.
