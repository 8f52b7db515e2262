# A node's failure frees a named lock during a schema change

**Found by** an independent test of the core.

**Symptom.** A client holds `GET_LOCK` and runs `ALTER TABLE`, and its node is killed. The next client gets the lock and sees the old definition, which then changes while it holds the lock.

**Cause.** The lock ends with the node's eviction, but another node continues the change. [The fix for a closed connection](bug-named-lock-ends-before-schema-change.md) needs a running node.

**Open.** No fix was tried. A pending change would have to record its session's locks and keep them, or be cancelled with them.

**Test.** `DefinitionKnownIssuesTest.schemaChangeDoesNotOutlastTheNamedLockOfItsSession`, an expected failure.
