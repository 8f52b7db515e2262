# A crash closed a routed session that changed its user

**Found by** an independent test of mysql2's pool through a router.

**Symptom.** `changeUser` lost its connection if the node was killed after it had asked for further authentication data. It succeeded if the node was killed just before the request.

**Cause.** `RoutedSession.continueExchange` pins a request when the node asks for another packet, and only the first login could be repeated from that phase.

**Fix.** From cluster version 4 the node sends a signed ticket for `COM_CHANGE_USER` too, and the router records the exchange like a login. It resumes the session on the next node and returns the ticket,
so that node repeats the same challenges. A holder of named locks is [still pinned](named-lock-released-before-move.md), as is a session whose transaction cannot move.

**Test.** `SessionMoveFaultTest.changeOfUserOutlivesItsNode`.

**Cost.** One signature for the request, and one for each challenge. Routers of 0.2.0 ignore the ticket.
