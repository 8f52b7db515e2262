# Reports that no test reproduces

Each of the [known issues](../docs/known-issues.md) has a test. These reports have none, except for the leads that are fixed. All attempts ran on three cores of a busy machine, so their times say little.

## Leads from the review of release 0.4.0

Independent tests and a review of the code left these without a script.

| Lead | Result |
|---|---|
| In a procedure, a newer table or column reaches handlers as 1146 or 1054, 1213 of `COMMIT` reaches a `CONTINUE` handler, and a fenced lock request is 1205 | [Fixed](bugs/call-hides-lost-transaction.md). |
| A deadlock in the arguments of a procedure without a data statement gives no error | Not reproduced. In 48 deadlocks on one node, with four such procedures and three isolation levels, one side always got 1213 and the rows matched. [A related bug](bugs/nested-call-argument-escapes-transaction.md) is fixed. |
| Pending locks and deltas are stale after a move to a worker; an uncached absent parent gives 1452 without a wait | [Fixed](bugs/uncached-parent-gets-no-reference-lock.md). |
| A writeset above 2 MiB misses `ABSENT` locks | [Fixed](bugs/large-insert-ignores-parent-lock.md). |
| `migrate copy` does not check its `--source` | [Fixed](bugs/copy-sets-position-of-another-server.md). |
| Copied `FLOAT` defaults lose digits | [Fixed](bugs/copy-replaces-emoji-in-definitions.md). |
| `ALTER TABLE` under `latin1` or `binary` gives replicas other values | [Fixed](bugs/logged-alteration-has-connection-character-set.md). |
| A second promotion repeats the cluster id | [Fixed](bugs/repeated-promotion-reuses-cluster-id.md). |
| A promotion judges the quorum from an outdated log | [Fixed](bugs/outdated-standby-is-promoted-beside-quorum.md). |
| A clone writes into the original's archive | [Fixed](bugs/clone-corrupts-archive-of-original.md). |
| A late `DELETE` removes archived entries | [Fixed](bugs/late-delete-removes-archived-entries.md). |
| Two members abandon two histories | [Fixed](bugs/two-members-abandon-two-histories.md). |
| One count differed among calls at `READ COMMITTED` | Not tried, since the report has no statements. [Stale reads in procedures](bugs/procedure-condition-reads-old-snapshot.md) were fixed since. |
| `ROW_COUNT()` after `COM_PING` and a move | [Fixed](bugs/replay-forgets-ping-before-row-count.md), except within a stored program. |
| A queue worker's job was taken twice | [Fixed](bugs/schema-change-takes-job-from-queue-worker.md). |
| The other [untraced reports](#seen-and-not-traced) | Not tried again. |
| Periodic tasks die at an exception | [Fixed](bugs/periodic-task-dies-silently.md). |
| Continuations lack a guard | [Fixed](bugs/failed-continuation-hangs-client.md). |
| Any exception ends the binary log | [Fixed](bugs/local-failure-ends-binary-log.md). |
| A joiner waits only 12 s for the manifest of 400 GB | Not reproduced in `FullCopyTest`, where both donors need three minutes. The joiner asks them in turn, and a donor keeps its checkpoint for the next request. Each donor may thus create one. No store of that size was tried. |
| The archive's cipher is slower than 42 MB/s | Shown for a single node with an `http` endpoint, whose archive managed 37 MB per CPU second and fell behind. The log keeps that backlog, so it is left as a limit of speed. TLS traffic compiles the cipher: 1 GB was archived at 350 MB per CPU second over `https`, and at 100 with a second member. The compile threshold of `backup` gave 410, but its cost at every node's start was not measured. |
| A restore from S3 reads one object at a time | Not tried. `ArchiveReader` does so, which the review estimated at 43 minutes for a day's archive. |
| Rows of 2.5 MB exceed `memory` | Not reproduced. Writing 1,000 and reading as many took one node to 1,540 of 2,048 MiB. |
| Long keys with a common prefix exceed `memory` | [Fixed](bugs/long-key-prefix-exceeds-memory.md). |
| `LockHistory` keeps keys of any length | [Fixed](bugs/awaited-long-keys-crash-all-nodes.md). |
| A staged writeset starves under constant drains | [Fixed](bugs/large-commit-starves-under-drains.md). |
| A standby that flushed within a large writeset does not start after its promotion | [Fixed](bugs/standby-within-writeset-cannot-be-promoted.md). |
| After all founders are replaced, an emptied replica or a restarted router finds no member | Shown for a replica. It has no other address than those in its file, so no fix exists in the node. It names them in `/ready`, and joined once they were updated, as [the manual](../docs/replicas.md#adding-and-removing) now says. With its disk it needs no update. A router keeps no state, and [its page](../docs/router.md) already had that step; it was not tried again. |
| A follower retries for ever at a large `gtid_domain_id` | [Fixed](bugs/follower-retries-at-large-gtid-domain.md). |
| Huge `CHECK`, `ORDER BY` and `ROLLUP` lists ignore a time limit | [Fixed](bugs/uninterruptible-statements-stall-node.md). With 2,000 to 60,000 items and a limit of 1 s, each ended within 1.2 s. |
| So do huge `WITH` lists | [Fixed](bugs/many-common-tables-exhaust-heap.md). They could also end the node. |
| A bulk load gets 1114 while compaction is behind | [Fixed](bugs/bulk-load-fails-behind-compaction.md). |
| Near a full disk, writes stop for up to 14 s | Not tried. |
| A slow upload leaves no time marks | [Fixed](bugs/slow-upload-leaves-no-time-marks.md). |
| The default `eviction_timeout` is copied into five constants | No failure was reproduced, and the constants stay. With a timeout of 30 s, a router kept its sessions through a pause of all nodes for 25 s, also during their move (`LongEvictionTimeoutTest`). A session without any node is closed after the documented 15 s. The other four, for a lagging channel, a redial, a donor and a flush, were only read. |
| The manual: the standbys' way back, and the archive's delay in S3 | Corrected. The way back then kept all rows of a cluster of one member. |

## Not reproduced

| Report | What was tried |
|---|---|
| `JSON_TYPE` of a TIMESTAMP was `DATETIME` in one [differential seed](differential-testing.md) | Columns of two precisions through `CAST`, `JSON_ARRAY`, `JSON_OBJECT`, `JSON_ARRAYAGG`, `COALESCE`, `IF`, `MAX` and a subquery all equal MySQL 8.4. The seed itself was not run again. |
| Debezium's connection through a router [closed once](independent-check.md), and its snapshot's lock [timed out once](binary-log.md) | `DebeziumTest` through a router, with the default lock timeout of 10 s and without its kill, passed 3 of 3 runs. |
| Moves in an overload [gave stock clients 1213 or skipped ids](router-verification.md) | The 52 routed client tests passed once on three nodes instead of one. They stay on one node, since a move may skip ids by design. |
| Simulator seed 13713 [failed `Progress`](unconfirmed-members.md) | Seeds 13700 to 13759 pass. A seed replays only on its own commit. |
| Short statements [got 1041 under saturation](peak-load.md) | A closed-loop on-sale with 1,200 connections on three nodes with 1 GiB heaps had no failed request in 20 s. |
| A deposed sequencer with one slow link [stalled twice](partial-cuts.md) | The simulations of partial cuts and of a loaded relay pass. No real network was tried. |
| [Three overlaps](../docs/replication.md#long-transactions-and-blips) pass beyond the certification window | `OldTransactionOverlapTest` runs each, beside the variant that must fail. The values that the transaction read are current at its commit, so it is serial at that point. |
| The manual said that open writers get 1213 in a collation migration | Two transactions that stayed open across the migration of their tables both committed. The manual was wrong. |
| A node that has lost its `connection-ids` file [can repeat the id](bugs/connection-id-repeats.md) of a moved session | After two restarts without the file, a node began at unrelated ids. A repeat needs one of 2^25 random starts to land just below a live id, which a test cannot choose. None was seen. |
| One row that cannot be encoded [ends the binary log](binary-log.md) | 5,456 successful statements with edge values of 38 column types, conversions and both dialects ended no log. They did show that a JSON key above 65,535 bytes was stored, although the log has 16 bits for its length. Such a key is now error 3151, as in MySQL 8.4 (`JsonKeyLimitTest`), and one that is already stored ends the log. `BinaryLogTest` and `ReplicaEqualityTest` send many column types and edge values. |
| A replay gives a NULL parameter another type | 3,300 generated sessions with NULL parameters, changing types, forced replays and over 2,600 moves had no such difference. |

## Within a stated limit

These were compared with the manual, and not run again.

| Report | Limit |
|---|---|
| A deadlock of [named locks with row or table locks](bugs/named-lock-deadlock-is-not-detected.md) ends by timeout | Release 0.2.0 promised no detection for named locks. |
| A move gives 1213 if [a named lock changed its holder](bugs/many-lock-tests-pin-transaction.md) within one statement | A replay fails if a result differs. |
| Two rebooted members of three [wait beside an empty disk](bugs/restored-member-blocks-reboot-of-all.md) | [After reboots](../docs/operations.md#after-an-outage), a bare quorum needs `confirm-disk`. |

## Latency

No untimed test can show these, and a timed one would fail on a busy machine.

| Report | What was tried |
|---|---|
| A first burst of 100 lookups of thousands of keys raises the p99 up to 5 times, and a flood of new shapes up to 25 times for a second | The planner is still being compiled. [Three remedies](cold-nodes.md#floods-of-new-shapes) were rejected. Reports and slow readers [stay within 3 times](admission.md). |
| A cluster can have an election in its first second, or in a bulk load on one-core nodes | The group thread [loads classes or waits for its core](cold-nodes.md#elections), for as long as a real fault takes to detect. A longer timeout and a higher priority both cost more than they gain. |
| A cold one-core node in an overload commits 30 to 40% less than release 0.3.0 in its first 13 s | [Two causes](cold-nodes.md#overload) of a larger loss are fixed. |
| The first inserts of 25 nodes into one table wait for up to 26 reservations | They [queue for the counter's lock](auto-increment.md#twenty-five-nodes). Avoiding that needs a new kind of log entry. |
| The direct clients of a [starved](long-faults.md) or [throttled](store-compaction.md) node wait for minutes | A node that ran 5% of the time for 30 s under the on-sale delayed requests by up to 30 s. None failed or was wrong. Throttling was not run again. |
| 30,000 transactions a second are [not held](where-the-time-goes.md) | The README's limits state it. |

## Without a reference

| Report | Why |
|---|---|
| `setNString` stores an emoji, where MySQL gives 1366 | Nothing is lost or wrong. |

## Seen, and not traced

- A member at the edge of its disk space leaves two to four times before it stays out. Once it rejoined during another's pause, and 27 writes got 1114.
- A routed `CALL` committed, but its session was closed as its node left the primary component in a cut of 14 s. A further 74,295 calls did not repeat that.
- Under blips, 7 of 221 transactions with `NOWAIT` that lock in one order beside calls [got 3572](bugs/nowait-in-call-locks-out-of-order.md).
- In a cluster of releases 0.2.0 and 0.3.0, 54 of 64,715 `KILL`s got 1094, and 7 `SKIP LOCKED` reads were empty after a killed `UPDATE`.
- One cancellation by Connector/J failed with "Communications link failure" during faults.
- `BlipTest` with nine nodes had a commit gap of 7 s on b81690cb, at a load average of about 150 on 32 cores. The nodes' logs show stalls of 10 s beyond the injected blip, so CPU starvation is the likely cause.
- A new routed session was twice in no node's process list just after its login. It may have moved between the queries. In 424 logins during short pauses of the nodes, `KILL QUERY` found every session, and the lists all 212 that were checked.
- In a history with DDL, one lock holder got 1213 for a schema conflict that the record does not explain. One routed batch got 1047 during a member's replacement.
- 224 large open transactions coincided with thousands of moves, on overloaded cores.
- At a load average of 130 to 175, `NodeCrashTest` left requests unfinished, `BlipTest` with nine nodes lost connections, and the write stop of `GaleraMigrationTest` took 10.7 s instead of under 10. The queues of `BlipTest` were full before its faults.
- A starved history with DDL and table locks had 1213s for lock cycles. Seven 1213s under `KILL QUERY` and faults are unexplained.
- With a node of release 0.2.0, a killed `BEGIN` or `COMMIT` returned 1317 but committed. Large writes through a router of that release twice got 1213 in a blip.
- Under routed faults, one `UPDATE` and one `COMMIT` of a sale, and one `DELETE` of children, got 1213.
- `TIME` parameters beside dates, `TRIM` of a stream and `ZEROFILL` in `CASE` may differ from MySQL.
- Two of 71 dumps under faults and DDL exited with status 2.
- A routed holder of a named lock was closed during its node's graceful stop.
- On overloaded cores, one reboot of nine nodes took over 90 s, and a benchmark had 119,473 failed requests with correct data.
- Unlike in MySQL, `HAVING (SELECT alias)` is sometimes accepted, a binary `? COLLATE utf8mb4_bin` gets 1253, invalid bytes give other results in `NULLIF` and `LOWER`, and strict mode refuses `'053880179051231eabc'` as a `TIME`.
- A routed queue worker's `COMMIT` got 1213 for a conflict on a table into which it had only inserted a generated key, while `FLUSH TABLES WITH READ LOCK` waited and one disk stalled. Without faults, 1,364 jobs beside 76 such statements all committed.
- In the history check of release 0.4.0, 13 transactions got 1213 for a lock cycle after their insert of a child had been answered. [Two related bugs are fixed](independent-check.md#review-of-the-checker-and-of-two-findings), but neither gave that message at that point.
- A routed statement that ends nodes ended three of five in one of nine attempts, and two in the others. That attempt's node logs were not kept. A node that stalls for over 2 s before it exits may let the request reach a third. With nodes that were killed by a signal instead, it did so in one of four rounds on starved cores.
- In a history with table locks on three shared cores, 109 probes with a timeout of 1 s got 1205, and commits paused for up to 12 s. All data was right.
- With 5,300 connections on starved nodes, 34 routed logins got 1040 without a fault.
- Among 542 commits that locked in one order, one `UPDATE` that closed a hot sale got 1213. MySQL had none in 791.
- Unlike in 0.4.0, a pattern with a class and 15 entities such as `&#39;` got 3699, because `&#` counts as an intersection, and `EXECUTE ... USING` of three 8 MB values got 1038 with a heap of 900 MiB.
- In one run of `ArchiveOutageTest`, a `DELETE` succeeded after writes had stopped. Its table can have been empty, so the test now uses one with a row. That the stop ended by itself is not ruled out.
- A removed member still answers `/ready` with 200 two seconds after the change.
- In a definer's procedure, the roles of `SET ROLE` do not reach a routine of the same definer, which gets 1142 where MySQL succeeds.
- In recorded histories near saturation, about 300 transactions that lock in one order got 1213 for a lock cycle, also without a fault. Each overlapped a refused guard of a hot counter, whose replay probably locks the counter out of order.
- In the same histories, 13 transactions "could not continue after a fault of its node", 12 of them in blips below 1 s. The lost response may itself have been 1213.
- A node that was evicted during a long pause answered `/ready` with 200 for 3 to 4 s after it resumed.
- The EOF packet after the columns of an autocommit query has `IN_TRANS` directly, but not always through a router.

In the tests of the speed changes, on overloaded machines:

- A node did not start once on a volume that the test had filled again after the ballast was freed. Its log was not kept.

## Only read in the code, and not tried

- On a prefix that earlier releases have shared, `prune-archive` takes the cluster of the newest complete backup. It deletes only in that cluster's archive, and only before its oldest backup.
- A replay may give `SKIP LOCKED` a row that a later statement has locked, and then a needless 1213.
- The last statement of a merged call decides its `ForeignKeyOrder`, which may cause deadlocks. A deadlock within a replay reaches a generic handler as an ordinary one.
- MariaDB before 10.11.5 swaps every `UUID`, so a follower may decode version 7 wrongly in a column that it created.
- The reads of `migrate verify` have no timeout, so a paused target may block the source's writers for 20 s.
- Migrations were not tried with a `RENAME` that swaps equal tables during the copy, a power loss of the source, an SST by mariabackup, a change of source under `wsrep_gtid_mode`, or a crash of the Galera node on the way back.
- A donor's restart drops the pin of its log, so a joiner may need a second full copy.
- `StreamTransport` may close a whole channel for a ticket that arrives after a resumption, and does not bound the input that it defers during one.
- A standby's generation is a wall-clock time, so a clock that ran ahead may revoke its successor.
- One release that grants thousands of requests, each of which then searches far for a cycle, may be quadratic within one log entry.
- `CounterReservations.checkWrites` does not test a passing upgrade against the columns that the passed holders have read. `LockRules.mayCloseCycle` may miss a request that has released all of its holder's locks.
- An index on an ordinary expression may keep values of release 0.2.0 between the upgrade and [the scan of its row](table-migration.md). A test needs a new fixture, and a way to suspend that scan.
