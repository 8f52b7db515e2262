# A probe closed its own session, or took its row locks

**Found by** the project's routed history check on overloaded cores. The second part was found by reading.

**Symptom.** Clients in transactions that had only read were closed, 4 to 10 in a run with 20,000 moves. A trace of the router's frames showed the same each time: a probe was promoted,
the next probe was sent while the node was still slow, and the node answered the promotion with `CLOSE`, logging that the session had moved again.

**Cause.** A router has two channels to a node, so the next probe can reach the same node, and earlier. It entered the node's registry with a higher move count, which made the
session look outdated. A probe also had a lock identity with that count. If its replay took an update lock, it took over the locks that the session had got meanwhile, whose commit then got 1213.

**Fix.** Until its promotion a probe neither refuses nor is replaced by a session, and takes no update lock. Named locks were already left alone.

**Tests.** `MovedSessionTest.laterProbeOnTheSameNodeRefusesNoSession` and `probeTakesNoRowLockFromItsSession`.

**Cost.** The transaction of a promoted probe takes no update locks until it ends. Not measured.
