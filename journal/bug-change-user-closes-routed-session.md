# A crash closes a routed session that changes its user

**Found by** an independent test of mysql2's pool through a router. **Open**; no fix was tried.

**Symptom.** `changeUser` loses its connection if the node is killed after it has asked for further authentication data. It succeeds if the node is killed just before the request.

**Cause.** `RoutedSession.continueExchange` pins a request when the node asks for another packet, and only the first login can be repeated from that phase.

**Test.** `RouterKnownIssuesTest.changeOfUserOutlivesTheCrashOfItsNode`.
