# The history check reported a router's documented error for two crashed nodes

**Found by** [two routed runs](check-starves-alter-table.md) of `blipdb check` that killed three of five nodes at once.

**Symptom.** `UNEXPECTED_ERROR` for 39 autocommit statements with 1213, "Two nodes crashed while they executed this statement".

**Cause.** The checker lacked [that rule](../../docs/router.md#what-clients-see). All 63 operations with the message were open during the kill. A history does not record which nodes a router tried,
but a router counts only nodes that had the request, and the routers' logs show no other lost connection to a node during those operations.

**Fix.** `CheckedCluster` records each kill. `ErrorPolicy` accepts 1213 with that message for a routed operation during which two different nodes were killed.

**Test.** `SyntheticHistoryTest.routedAutocommitStatementMayFailOnlyForTwoNodesKilledDuringIt`. Its two accepted cases failed before, and its eight others are still reported.
