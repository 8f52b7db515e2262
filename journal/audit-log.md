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

## No change without a record

That cost was a [security hole](bugs/audit-records-are-lost.md), so the exemption is gone and preallocated space is built after all. Both objections have an answer: when the space ends the change is refused, and a reserve is a file that exists already and is only renamed.
Deleting a ballast file instead was rejected, since the program that fills the volume, or the blocks that ext4 keeps for root, can take what it frees.

| Against floods of denied changes | Verdict |
|---|---|
| Record a change only when it is about to commit | Exact, but each kind of effect needs its own hook, a missed one is an unrecorded change, and the sync would be inside the catalog's transaction. Not built. |
| Record each attempt in one file, and copy successes to another | The only record of a change that a crash interrupts could be displaced, and a flood would use up the reserve that `DROP` needs. Not built. |
| Files for each account | Also stops permitted floods, but needs open files and reserves for each account. Not built. |
| Three groups of files, by the level of the statement's privilege | Chosen. It is known before the execution, and a wrong estimate picks another file but never omits a record. |

Two groups would not do: an application's account with `ALL` on its database could still displace every `GRANT` of root. The new names match `changes-*.jsonl`, so existing readers see all records.
