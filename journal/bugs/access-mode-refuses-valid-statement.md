# READ ONLY refuses statements that MySQL accepts

**Found by** a comparison with MySQL for [the fix of access modes](access-mode-ends-early.md). Still open; no fix was tried.

**Symptom.** A `READ ONLY` transaction cannot write a temporary table (1792). `SET TRANSACTION READ ONLY` outlasts `SHOW COLLATION` and `SHOW CHARSET`.

**Cause.** `Plan.needsWriteAccess` does not distinguish temporary tables. These two listings need no transaction.

**Test.** The cases of `access_mode_refuses_valid_statement` in `SessionKnownIssuesTest`, which are expected to fail.
