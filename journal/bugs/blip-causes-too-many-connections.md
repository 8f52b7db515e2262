# Routed logins got 1040 while other nodes had room

**Found by** an independent test of the router.

**Symptom.** After a blip had moved more sessions to one node than it admits, a share of all logins failed until those sessions ended.

**Cause.** Moves may exceed `max_connections`, idle sessions do not move back, and the router passed the full node's refusal on.

**Fix.** When a node sends 1040 in place of its greeting, the router repeats the login on a healthy node that has not refused it. That works with nodes of release 0.2.0.

**Test.** `SessionMoveFaultTest.loginsSucceedAfterABlipWhileTheClusterHasCapacity`.

**Cost.** A round trip for each full node that a login meets.
