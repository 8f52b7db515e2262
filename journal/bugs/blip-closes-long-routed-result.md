# A blip closed a long routed result

**Found by** an independent test of the clients.

**Symptom.** A routed result that had been flowing for 65 s was closed by a network blip of 1.8 s.

**Cause.** The time during which a statement ran counted as its client's inactivity. A stream reset that only after its output had queued, so the first wait for credit could exceed `net_write_timeout` at once.

**Fix.** Only the time during which the connection waits for its client counts.

**Test.** `SessionMoveFaultTest.executionTimeDoesNotCountTowardsTheWriteTimeout`.

**Cost.** None.
