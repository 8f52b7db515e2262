# A login that moved to a full node was closed

**Found by** the test of [channels to full nodes](full-node-refuses-router-channel.md), on a loaded machine.

**Symptom.** A routed client lost its connection without an error if its node lagged after the greeting, while the others were at `max_connections`.

**Cause.** The next node sent 1040, which cannot replace a greeting that the client has received.

**Fix.** A login with a ticket is admitted beyond the limit, like a moved session. A refused login gets no ticket.

**Test.** `SessionMoveFaultTest.greetedLoginMovesToAFullNode`.

**Cost.** A node can exceed its connection limit by those logins. Speed was not measured separately; see [the cost of all fixes](../cost-of-fixes.md).
