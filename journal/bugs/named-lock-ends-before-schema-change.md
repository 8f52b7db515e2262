# A named lock ended before its holder's schema change

**Found by** an independent test of the core.

**Symptom.** A client that held `GET_LOCK` disconnected during `ALTER TABLE`. The next holder saw the old definition, and the change committed seconds later.

**Cause.** Since [an earlier fix](graceful-stop-cancels-schema-change.md), any close ended the session and left its change to `SchemaChangeRecovery`.

**Fix.** The session finishes the change before it ends, unless its node stops. The locks of a node that stops or fails have [their own fix](node-failure-frees-named-lock-during-schema-change.md).

**Test.** `DefinitionInterruptionTest.namedLockOfAClosedConnectionLastsUntilItsChangeEnds`.

**Cost.** The lock lasts until the change ends. Speed was not measured separately; see [the cost of all fixes](../cost-of-fixes.md).
