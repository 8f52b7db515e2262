# The audit log lost records of changes

**Found by** an independent test (`audit_records_are_lost`).

| Symptom | Cause | Fix | Tests |
|---|---|---|---|
| On a full or failing audit disk, changes succeeded, and a crash or 8 MiB of backlog lost their records. | Unaudited users, `DROP`, `TRUNCATE` and `node reset-root-password` ignored a write error, so that an operator could free a full disk. | No change runs without a synced record. On a full disk the records go to preallocated files. A follower retries after error 1026. | `AuditedChangesTest`, `FullAuditVolumeTest`, `SessionAuditTest.unwritableLog*` |
| Any account could rotate the history of changes away with denied statements, or by setting its own password. | All changes had one budget, and a record precedes the access check. | Global, scoped and unprivileged changes have their own files, budgets, queues and reserves. | `AuditedChangesTest`, `SessionAuditTest.deniedChangeSharesNoFileWithThePermittedOne` |

**Cost.** A node whose audit disk fails, or whose reserve has ended, refuses changes, including `DROP` and `TRUNCATE`. The reserves take 3 MiB and 12 inodes. Global changes keep an eighth of `audit_retention` instead of a quarter.

**Limit.** An account can still displace records of its own group with statements that it is permitted. [The design](../audit-log.md#no-change-without-a-record) has the options.
