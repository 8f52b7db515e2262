# Enabling and disabling autocommit in one statement does not commit

**Found by** the developers of related fixes, and reproduced by an independent test. Still open.

**Symptom.** `SET autocommit = 1, autocommit = 0` does not commit the open transaction, so a later `ROLLBACK` discards writes that MySQL keeps.

**Cause.** `StatementExecution` commits only if autocommit is on at the end of the statement.

**Test.** The cases of `autocommit_toggle_does_not_commit` in `SessionKnownIssuesTest`, which are expected to fail.
