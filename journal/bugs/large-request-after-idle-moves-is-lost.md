# A large request was pinned to a silent node after idle moves

**Found by** an independent test of [the backoff of idle sessions](idle-transactions-keep-moving.md), which caused it.

**Symptom.** A routed transaction was idle through six blips, and then sent 2 MB when its node had been silent for 0.6 s. It waited for that node, and was closed when the node crashed.

**Cause.** The backoff had kept the session there. A request above 1 MiB pinned it without resetting the backoff.

**Fix.** Such a request resets the backoff, and waits for the move or probe that is due.

**Test.** `IdleSessionMoveTest.largeRequestAvoidsASilentNodeAfterIdleMoves`.

**Cost.** Such a request can wait for a move. Speed was not measured separately; see [the cost of all fixes](../cost-of-fixes.md).
