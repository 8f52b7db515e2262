# Stopping a node cancelled its schema change

Found by an independent test of the core. SIGTERM of the node that ran an `ALTER TABLE` deleted all its progress, although after
SIGKILL another node continued.

## Cause

Closing a session interrupts its statement, which the change could not tell from `KILL QUERY`.

## Fix

The session records whether a `KILL` named it during the statement. After any other close, also by a client's timeout or a
router's restart, the statement stops working and leaves the change to `SchemaChangeRecovery`. MySQL also finishes an `ALTER
TABLE` whose client has gone.

## Tests

`PendingChangeTest.changeOutlivesItsConnection`; `killOfItsConnectionEndsAChange` guards the other side.

## Cost

Closing a connection no longer cancels its change, which then has no session to kill. It continues after 3 to 6 s, without the
lock of a `LOCK` clause.
