# A statement of a newly audited user has no record

**Found by** an independent test (`audit_misses_statement_in_blip`). A `DELETE` that was sent to a cut-off node after `SET GLOBAL blipdb_audit_users` had returned committed without a record.

**Cause.** The assignment waited at most 1 s for the other nodes, and a statement consulted the variable only before its read barrier.

**Fix.** The assignment waits for the view, like an account statement. That covers the statements that have no barrier. A node that was evicted meanwhile learns the value from the barrier, so a statement consults the variable again before it executes.

**Tests.** `AuditedUsersTest`; `CurrentPrivilegesTest.killedWaitForANodeClosesTheConnection` shows the wait.

**Cost.** The assignment waits for a blip to end. Each statement reads two more volatile fields.
