# The audit log

## Problem

Nothing answered who had granted a privilege or read a table. The binary log omits account statements and reads.

## Options

| Design | Verdict |
|---|---|
| A replicated table | Each login would be a commit, a stranger could fill the cluster's log by failing, and a node without a quorum could record nothing. Not built. |
| One record after each statement, through a queue and Logback | A killed node loses the record of a `GRANT` that has committed. Logback reports neither a sync nor a write error to its caller. Not built. |
| A synced record before the statement, and its result afterwards | Chosen. It needs no threshold for a slow disk: the statements wait, and each connection has one record in the queue. |

A rate limit for failed logins was the first plan against floods. At 10 records a second it would still have rotated 1 GiB away in five days. Separate files and budgets for each kind need no limit.

Records are written where a statement is planned, not where a request arrives, since a replay sends the same requests again and only the plan tells DDL from a query.

`COMMIT` waits for its record but ignores a failure: a driver takes any error of it for a rollback, while the transaction would still be open.
So do `DROP` and `TRUNCATE`, which at first were refused too, although they are how an operator frees a full disk.

That exemption was too narrow: on a full volume, dropping an index or an account and `read_only = ON` had worked without the log. Now only the users in `blipdb_audit_users` are refused.
Preallocated space was rejected, because it ends too, and a node that starts without a free inode cannot create it. The cost is that a crash while the log is unwritable loses those records.
