# The history check reports an `ALTER TABLE` without a reply

**Found by** two runs of `blipdb check --nodes 5 --routers 2` on an overloaded machine: seed 622890, and seed 439658 with `--round-trip 1.5 --faults BLIP,REPEATED_HANDOVERS,RANDOM_CUTS,KILL,GRACEFUL_RESTART`.

**Symptom.** `UNAVAILABLE`: one statement in each run reached the client's timeout of 120 s.

**Cause.** The open `schema_change_is_held_off`. A publication waits 0.8 s for the table's lock holders, and the overload made their transactions take seconds.

| Seed | Statement | Evidence |
|---|---|---|
| 439658 | `MODIFY`, which copies the table | The median writer of the table took 0.9 to 23 s, by intervals of 10 s. The change had 57 batches after 73 s, which fits the empty batch that a waiting publication commits each second. It was published after 141 s, as the clients stopped, within 20 ms of two other changes. |
| 622890 | `DROP COLUMN`, which locks no row | It waited behind two such changes of its table, which were pending for about 65 and 40 s. Waiters poll, so the second change could start before it. The median writer took 0.9 to 12 s. |

Other edits of that table passed the `DROP COLUMN` in its first 16 s, before those changes. The routers made 26,649 failover moves in that run, and a moved statement queues anew for the catalog.
The slow query log shows such restarts of other DDL. That they hit this statement is an inference.

**Reproduction.** Seed 439658 ran once on each build, on six shared cores at a load average of about 170. Neither run had a violation, since the kill closes most waiting sessions, but both starved changes until the clients stopped:

| Build | One change was pending for at least |
|---|---|
| 0.4.0 | 114 s |
| b9d42564 | 106 s |

Thread dumps of both showed the DDL in the polling loops of `PublicationWait`, `AlterTableStatement` and `DefinitionContext`, or in an attempt. `PublicationWait`, `RowLockWait` and the limit of 0.8 s are those of 0.4.0.

**Open.** A longer attempt [would break](schema-change-is-held-off.md) the documented limit of 1 s on the delay of the table's writers. The check still reports it. Waiting changes of one table now [start in their order](table-lock-waiter-is-passed.md).

**Test.** `TableLockKnownIssuesTest.schemaChangePrecedesLaterTransactions`, an expected failure.
