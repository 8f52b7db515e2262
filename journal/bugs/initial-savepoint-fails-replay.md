# A transaction that starts with a savepoint could fail every replay

**Found by** an independent test of [the fix of access modes](access-mode-ends-early.md), which added the case of the refused write.

**Symptom.** After `SET autocommit = 0; SAVEPOINT a; DESCRIBE seat`, a move or a conflict gives 1213 although no result has changed. So does a write that `READ ONLY` refuses in place of `DESCRIBE`.
A routed transaction that has only read waits for a paused node instead of moving. Without the savepoint the transaction continues.

**Cause.** These statements discard the snapshot that they have taken, but a replay did not, to keep its row locks. The response digest includes `SessionTransaction.isOpen`, which then differed.
Only a savepoint keeps such a statement in the record.

**Fix.** A replay discards the snapshot too. After a move, the takeover of the row locks waits for the first statement that can need them. After a conflict, the locks pass to the next statement.
Keeping the snapshot in the first execution was rejected, because later reads would miss commits that they see in MySQL.

**Test.** `InitialSavepointReplayTest`.

**Cost.** Release 0.2.0 keeps the snapshot of a refused write. A transaction that began with one there, without `BEGIN`, differs in its replay on an upgraded node.
