# GET_LOCK in a transaction kept its session on a failed node

**Found by** an independent check of clients' histories.

**Symptom.** After `BEGIN; SELECT GET_LOCK(...)`, a crash or eviction of the node closed the routed session and gave its lock to another client.

**Cause.** `GET_LOCK` discarded the transaction's record, without which a session cannot move. The manual promises a pin only until the request ends.

**Fix.** From cluster version 4 its result is a recorded input, like a random value. The next node first takes over the locks of the session's latest settings, and not those at the start of the transaction.
Its replay then reads the result from the record; a replay that asks for another lock differs. After a conflict such a transaction is still not replayed.

**Test.** `SessionMoveFaultTest.idleHolderKeepsItsNamedLockBeyondTheEvictionOfItsNode`.

**Cost.** The record has a new kind of input. Speed was not measured. Other external effects [abort the transaction](transaction-pinned-after-get-lock.md).
