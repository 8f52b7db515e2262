# A graceful stop closed a session that was starting an upload

**Found** as the remainder of [an earlier fix](graceful-stop-closes-routed-upload.md).

**Symptom.** A routed session was closed if it started a request above 1 MiB within one round trip of its node's graceful stop.

**Cause.** The node dropped each idle stream at once. That notice could cross the first bytes of the request, which the router does not keep.

**Fix.** The node drops a stream only after the router has acknowledged a heartbeat that reports the drain, and not while a request waits behind a resumption.
The router moves a session off an unhealthy channel before it starts such a request.

**Test.** `SessionMoveFaultTest.uploadSucceedsIfItsNodeStartsDrainingBeforeItArrives`.

**Cost.** A graceful stop waits for two pings of each router that has sessions on the node. A silent router delays it by up to `drain_timeout`.
