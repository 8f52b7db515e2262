# A router repeated a fatal request until no quorum was left

**Found by** an independent test, `json_search_exhausts_heap`, beside its own bug.

**Symptom.** One query ended a node, and then each node to which the router moved it.

**Cause.** `RoutedSession` repeated a request without a limit.

**Fix.** `RequestAttempts` counts the nodes that crash under a request, or soon after it has left them, since a node stalls before it runs out of heap. After the second crash and the fence, a `ROLLBACK`
replaces the request, and the client gets an error. `NodeProcess` tells a crash from a reset connection or a cut that rejects packets: only a crash both closes a connection and refuses the next.

**Rejected.** An error that leaves the transaction open: the request may be its `COMMIT`. Keeping the session after a failed `COM_STMT_EXECUTE`: the next one could rely on parameter types that no node has kept.

**Wrong guess.** That the first crash is known before the second node stalls. On five real nodes, the request once reached a third node first, and ended all three. It did so again when the first node answered for a moment between two collections, and when a probe chose the same zone.

**Failed.** Error 1041 outside a transaction, so that no application would retry. `RoutedSimulationTest` failed in five seeds: innocent calls got it when all nodes were killed, and applications are promised that they need to handle only 1213.
An application that retries a fatal statement therefore ends two more nodes.

**Test.** `RequestContainmentTest`.

**Cost.** A request that is in flight during crashes in two zones fails even if it is innocent. While a node that it has left is failing, it leaves a second one only after 2 s.

**A regression.** The first fix sent every request that left a lagging node to another zone. That also took the second node of a zone out of every blip's failover, and `ReplicaModelTest` failed. In that model, eight seeds had
189, 471, 152, 30, 12, 0, 39 and 199 needless moves, against 0, 144, 179, 0, 98, 0, 33 and 54 without the preference. A request now avoids a zone only after a suspected crash. In exchange, a node that stalled before it crashed counts by itself.

An independent test of that change (`one_crash_counts_twice_after_blip`) found that one crash counted twice if a request had left the node and returned to it. A process now counts once; `nodeThatARequestHasVisitedTwiceCountsOnce` failed before.
Two nodes of one zone could still count twice, which [changed these rules again](stalled-zone-fails-requests.md).
