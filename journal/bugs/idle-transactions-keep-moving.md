# Idle routed transactions kept moving after one blip

**Found by** an independent test of the clients.

**Symptom.** With 1,500 idle transactions, and three nodes and a router on four cores, one pause of 1.5 s caused 5,000 moves a second for over 70 s.
A new client waited 16 s, and 38 transactions lost their row locks.

**Cause.** All sessions leave a lagging node at once. Their replays made the next node lag, so they all moved again. Only sessions with a request backed off.

**Fix.** Idle sessions back off in the same way. A new request resets the backoff, so it leaves a silent node as early as before.

**Test.** `IdleSessionMoveTest`. On real processes, the same 1,500 transactions now moved 4,771 times within 5 s and then stayed, and all committed.

**Cost.** A session that stays idle through several blips leaves a silent node up to 2 s later. Replays that make a node lag for over 2 s can still repeat.
