# A distant replica revoked its own lock holders

**Found by** reading the code, and reproduced in the simulator.

**Symptom.** With 200 ms of delay from a replica to the members, and waiters for one row on both, the replica sent a `Revoke` for one of its own transactions. Waiters on the replica alone did not cause it, which is why an earlier run showed nothing.

**Cause.** Members forward all heartbeats to each replica in one message, its own included. That one is a round trip old, so the replica took itself for lagging.
The end of the revocation is counted for the transaction instead of `pendingMaintenanceCount`, which then stays above 0. By the code, the replica revokes and releases nothing more until its restart.

**Fix.** A replica ignores its own heartbeat.

**Test.** `HolderMonitorTest`.
