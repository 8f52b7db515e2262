# A graceful stop closed a session in the middle of an upload

**Found by** an independent test of the router.

**Symptom.** SIGTERM closed a routed session that was sending more than 1 MiB.

**Cause.** A connection counted as idle until a whole request had arrived, and between the parts of long data. The router cannot repeat either.

**Fix.** Draining waits for a partial request, and for the execution that follows long data, also on direct connections.

**Limit.** An upload that starts within one round trip of the node's notice to the router is still closed.

**Test.** `RouterProcessFaultTest.gracefulStopWaitsForAnUpload`.

**Cost.** A client that stalls in an upload delays the stop by up to `drain_timeout`.

[A later fix](graceful-stop-closes-starting-upload.md) removed the limit.
