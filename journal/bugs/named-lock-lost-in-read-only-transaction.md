# An idle holder in a read-only transaction lost its named lock

**Found by** an independent test of the router.

**Symptom.** The node of a session that was idle in a read-only transaction was cut off until its eviction. Another client got the session's named lock, and the session was closed.

**Cause.** The router moves a read-only transaction only after a probe has shown that it would see the same, and it probed only during a request.

**Fix.** It probes idle sessions too. A failed probe is repeated for the next request. A session whose data has changed still waits for its node, as the manual says.

**Test.** `SessionMoveFaultTest.idleHolderKeepsItsNamedLockBeyondTheEvictionOfItsNode`.

**Cost.** A blip replays each idle read-only transaction of its node once; not measured.
