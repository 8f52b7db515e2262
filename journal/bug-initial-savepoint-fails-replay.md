# A transaction that starts with a savepoint can fail every replay

**Found by** an independent test of [the fix of access modes](bug-access-mode-ends-early.md), which added the case of the refused write. Still open; no fix was tried.

**Symptom.** After `SET autocommit = 0; SAVEPOINT a; DESCRIBE seat`, a move or a conflict gives 1213 although no result has changed. So does a write that `READ ONLY` refuses in place of `DESCRIBE`.
A routed transaction that has only read waits for a paused node instead of moving. Without the savepoint the transaction continues.

**Cause.** These statements discard the snapshot that they have taken, except in a replay, which must keep its row locks. The response digest includes `SessionTransaction.isOpen`, which then differs.
Only a savepoint keeps such a statement in the record. `hasState` would be equal in both executions, but release 0.2.0 computes the digest of an initial `SAVEPOINT` with `isOpen`.

**Test.** `RouterKnownIssuesTest.transactionThatBeginsWithASavepointOutlivesTheCrashOfItsNode`, which is expected to fail.
