# An autocommit write without effect did not wait for a new row lock

**Found by** `UncommittedInsertTest.readCommittedLocksOnlyACommittedRowAfterItsWait`, which failed in 1 of 300 repetitions, and in 55 of 60 after a change of timing.

**Symptom.** An `INSERT` got 1062 at once for a row that another node's `FOR UPDATE` had just returned. MySQL waits for the holder, who may delete the row.

**Cause.** After a recent commit of its node, an autocommit write starts without a barrier. If it writes nothing, a later barrier confirmed its reads, but it had searched the lock table before that.

**Fix.** It searches the table again after the barrier. If it finds a holder, the statement is repeated with a barrier first.

**Test.** `UncommittedInsertTest.autocommitWriteWithoutEffectWaitsForALockThatItsNodeHasNotApplied`.

**Cost.** A second lookup of each lock of such a statement, and a repetition if one is held.
