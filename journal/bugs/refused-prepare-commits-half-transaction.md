# Connector/J commits half a transaction after a refused preparation

**Found by** an independent test of clients. The same steps pass on release 0.2.0, where that preparation does not wait for other nodes.

**Symptom.** With `useServerPrepStmts=true`, a transaction inserts a ticket, and prepares the insert of its payment while its node is cut off for 10 s. It executes that once the node has rejoined,
and commits. No call throws. The payment exists and the ticket does not. If the statement is prepared before the cut, the transaction gets 1213 and commits nothing.

**Cause.** `Session.deliverOutcome` rolls back when a preparation gets 1047. Connector/J ignores the errors of `COM_STMT_PREPARE` and prepares the statement itself, so the execution starts a new transaction.

**Fix.** The transaction stays aborted until a statement has reported that, as for [other errors that clients ignore](ignored-error-commits-half-transaction.md).

**Test.** `ClusterSessionTest.transactionStaysAtomicAfterARefusedPreparation`.

**Cost.** As for those errors.
