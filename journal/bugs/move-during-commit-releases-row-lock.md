# A move at the start of a commit released the transaction's row locks

**Found by** the project's routed history check, once it no longer excused slow transactions. It ran on overloaded cores, with 20,000 moves.

**Symptom.** Two routed transactions charged one invoice under `FOR UPDATE`, without an eviction. One of them got 1213 at its `COMMIT`.

**Cause.** From reading; the history does not prove it. A session kept its locks only when it closed, one task after its stream had ended. A `COMMIT` in between, or one that
was waiting for the router's pin, failed and released them, so the next node had none to take over.

**Fix.** The end of the stream marks the transaction at once, and every path that would release its locks honours the mark.

**Test.** `MovingRowLockTest`.

**Cost.** None is expected; not measured.
