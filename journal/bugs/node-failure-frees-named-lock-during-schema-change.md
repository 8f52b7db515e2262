# A node's failure frees a named lock during a schema change

**Found by** an independent test of the core.

**Symptom.** A client holds `GET_LOCK` and runs `ALTER TABLE`, and its node is killed. The next client gets the lock and sees the old definition, which then changes while it holds the lock.

**Cause.** The lock ends with the node's eviction, but another node continues the change. [The fix for a closed connection](named-lock-ends-before-schema-change.md) needs a running node.

**Fix.** A pending change records its connection id. That connection's named locks stay valid, and a restarted node keeps their rows, until the change is published or has failed.

**Cost.** Waiters wait for the rest of the change. A node of an earlier release ignores the id, so the fix is complete only after the upgrade.

**Test.** `DefinitionLockTest.schemaChangeDoesNotOutlastTheNamedLockOfItsSession`.
