# A zone that stalled delayed requests by 2 s, and failed them if it then crashed

**Found by** an independent test, `zone_that_stalls_then_crashes_fails_requests`. The delay was the recorded cost of [the limit of two crashes](request-crashes-all-nodes.md).

**Symptom.** The two nodes of a zone fall silent a few milliseconds apart. A request left the first for the second, and stayed there for 2 s. If both then crashed, it got 1213.

**Cause.** `RequestAttempts` took each request for the possible cause of every stall that it met, and let it move within the zone.

**Fix.** A request is a suspect only for a stall that began after it was sent: the age of the oldest ping or barrier gives the start, and the usual latency is the margin. A suspect moves to another zone, and so does its probe.
Any other request may use every node, and leaves a second silent node as soon as usual. A zone counts once, unless two of its nodes have stalled under the request, which needs that no other zone was available or left.

**Rejected.** Only the test of the stall's start: a request that is in flight on the first node, and reaches the second just before that stalls, would still wait and count twice.
Only the change of zone, for all requests: that takes the second node of a zone out of every failover.

**Test.** `ZoneLossTest.updatesOutliveALossAfterAStall`, and `blipOfAZoneDelaysNoRequestForLong` and `lossOfAStalledZoneCausesNoError` of `RequestContainmentTest`, of which six cases failed before.

**Cost.** The requests that are in flight when one node stalls go to three nodes of five instead of four.
