# A transaction that cannot be replayed got 1047 through a router

**Found by** an independent test of [an earlier fix](transaction-pinned-after-get-lock.md).

**Symptom.** One node of three was cut off, and a routed transaction that had called `RELEASE_LOCK` got 1047. After a crash, the resumed session waited out a pause of its next node.

**Cause.** The router resumed such a session only when its stream ended, and treated it as immovable until its next response.

**Fix.** It also resumes the session when the node refuses a request, which ends the transaction anyway. A resumed session is movable at once.

**Test.** `SessionMoveFaultTest.transactionThatCannotBeReplayedLeavesANodeWithoutAQuorum` and `sessionThatWasResumedWithoutItsTransactionLeavesASilentNode`.

**Cost.** None is expected; not measured.
