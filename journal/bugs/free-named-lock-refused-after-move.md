# GET_LOCK refused a free lock after its holder had moved

**Found by** an independent test of session moves.

**Symptom.** A holder moved and released its lock. On its former node, `GET_LOCK(name, 0)` then returned 0.

**Cause.** The former node kept the session's local claim until its next reconciliation, up to 250 ms later, and a claim refused other sessions without a look at the row.

**Fix.** An attempt that meets another connection's claim takes a read barrier, and discards the claim if the row is gone or belongs to another node. Table locks use the same code.

**Test.** `MovedSessionTest.lockThatAMovedSessionHasReleasedIsFreeOnItsFormerNode`.

**Cost.** One barrier for the first attempt at a lock that is held on the same node; not measured.
