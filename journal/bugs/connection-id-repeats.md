# A node could reuse the connection id of a moved session

**Found by** a review of the project's own records.

**Symptom.** Two sessions could get one id, so `KILL` could hit the wrong one. From reading; no run has shown it.

**Cause.** Other nodes [reserve](../connection-ids.md) the ids that they host at their origin. A restarted origin began at a random counter before it had heard from them, and a cut-off one let the reservations expire.

**Fix.** Reservations age only in the primary component. The file `connection-ids` has the ids in use and a counter 65,536 ahead, and is rewritten after half of those. A restart reserves these ids and continues above that counter.

**Rejected.** Waiting for the other nodes' reservations. A node without a quorum must greet monitors, and after a restart of all nodes only the routers know their sessions.

**Limit.** A node that has lost the file with its disk, or had no room for it, starts at a random one of 2^25 counters as before, until the first reservations arrive.

**Test.** `ConnectionIdsTest`. It replaces a test that required 2^25 further ids to differ from one that was neither open nor reserved, which no allocator of 25 bits can do.

**Cost.** One synchronous write at the start, and one in the background for each 32,768 connections.
