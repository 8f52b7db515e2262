# Independent test of the audit log and the password policy

Three nodes behind a router, with PyMySQL and the `mysql` client, and MySQL 8.4 as the reference.

## Found and fixed

| Find | Test |
|---|---|
| A long user name in a failed login [stopped `jq`](bugs/unpaired-surrogate-stops-audit-readers.md). | `SessionAuditTest` |
| A request for the binary log, which shows every change, left no record. | `SessionAuditTest` |
| [Shipping the files](bugs/shipping-audit-files.md) could overwrite records, or fail a statement. | `RotatingFilesTest` |

## Held

| Tried | Result |
|---|---|
| About 20 marked passwords: in account and replication statements, comments, syntax errors, `PREPARE`, procedures and failed logins, with `long_query_time = 0` | None in an audit file or a node's log |
| Newlines, quotes, NUL, ESC and U+2028 in statements, and newlines and quotes in user names | Each line parses. DEL is not escaped, which JSON permits. |
| Multi-statement requests, `CALL`, `LOAD DATA LOCAL`, `COM_INIT_DB`, `COM_PROCESS_KILL`; DDL and denied changes of unaudited users | One record and one result each |
| 8 clients while each node is paused and killed, one is cut off and one stopped, and the files are moved away | All 22,159 marked statements have a record. 34 have a second one, each after a move. All 336 logins have one. |
| 212 wrong passwords through those faults, with a limit of 150 | 146 got 1045 and the others 3955. The log has 149 with 1045, since a router repeats a login that was in flight. |
| `SHOW CREATE USER` for 13 sets of options; 12 sequences of failures, unlocking, expiry and locked accounts; the sandbox | MySQL's numbers and texts, except for `COMMENT`, which is 1235 |

Expiry by age was left to `PasswordExpiryTest`.

## The cost of auditing the on-sale

[The manual](../docs/audit-log.md#cost) has the figures. The writer's thread takes 3.3 s of the additional 5.8 s of CPU time in a run, or 21 µs for each line, with its share of an fsync.
Writing a batch in one call would save a part of that, but none of the latency, which is one fsync for each statement. It was not built.
