# A routed session that logged in during an election could not move

**Found by** the project's routed history check on overloaded cores.

**Symptom.** A new connection's first transaction stayed on its node through several faults, and was closed when that node was killed.

**Cause.** Inferred from the history, and shown by a test. A login whose read barrier takes over 100 ms is unconfirmed, and its session is not exported to the router until its first transaction
has ended. That is meant for a cluster without a quorum, but an election on a busy machine takes longer too.

**Fix.** A routed login waits up to 3 s. The short timeout serves the monitors of a cut-off node, from which a router moves a login anyway.

**Considered.** No timeout: a router's monitors would then get no status until the nodes have noticed the loss of the quorum. Exporting an unconfirmed session would let a router resume it with an old password.

**Test.** `SessionMoveFaultTest.sessionThatLoggedInDuringABlipOutlivesItsNode`.

**Cost.** While no node reaches a quorum and none has noticed, a routed login takes 3 s instead of 100 ms.
