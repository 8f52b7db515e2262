# Independent tests of release 0.5.0

Testers who wrote none of the code ran real processes on three to six cores of a busy machine, so their times say little. Each find has its file in [`bugs/`](bugs), or a row in the [known issues](../docs/known-issues.md).
What they suspected without proof is in [reports that no test reproduces](unreproduced-reports.md).

## Of release 0.4.0

| Area | Finds | What held |
|---|---|---|
| Histories with member changes | 6: five in standbys and their promotion, and a schema change that took a worker's job | 126,000 operations on three to seven members through 56 faults, among them 22 member changes, power losses, rollbacks and jumps of the wall clock. No acknowledged commit was lost, and no answer was wrong. The load was 50 to 190 operations a second. |
| Drivers and the router | 3: a pipelined write after an eviction, a closed routed writer, and a refused login | 266,000 requests gave the same rows directly and through a router with 369 faults. 6,000 pooled connections lost and repeated no commit in 10 faults. PHP, mysql2 and r2dbc-mysql had no error in 50 cuts. |
| Backups and the archive | 6, of which four lost archived entries | Restores to seqnos within large writesets and across `member add`, full volumes, and concurrent `backup create` commands |

## Of the fixes

| Fixes | Finds | Of those, caused by a fix | What held |
|---|--:|--:|---|
| Budgets of statements | 4 | 1 | 3,125 generated regular expressions and about 4,000 other expressions gave the answers of 0.4.0. Slow scans beside 2 GB of writes were exact. |
| Access, cursors and promotion | 2 | 2 | 72 cases of access against MySQL 8.4, with no escalation. About 90,000 cursor executions through 18 faults. Three successive promotions. |
| Calls | 6 | 3 | About 340 interleavings against MySQL 8.4. 3,445 transfers, also through a router with pauses and cuts. The same checker found wrong balances on 0.4.0. |
| Locks | 4 | 3 | A history of 21,101 operations with 13 faults. 162 moves of lock holders, none of which lost or leaked a lock silently. |
| The archive, the copy and the follower | 2 | 2 | Archives of 0.4.0 continued through a rolling upgrade and kills, and restored every row. About 20 scenarios for each of the follower, the copy and replicas changed no value. |
| The repairs of those finds in replays, patterns and the router | 4 | 3 | The scripts of the earlier finds |
| The repairs in calls and locks | 1 | 1 | 837 transfers with 15 faults. 73 sell-outs with 162 closings and 11 pauses oversold nothing. A history of 7,700 operations with 5 faults. |

## Changed tests

Testers also read the changes to existing tests in their areas. These are not as they were.

| Test | Change | Reason |
|---|---|---|
| `RollingUpgradeTest` | It starts from 0.4.0 instead of 0.3.0. | A rolling upgrade spans one cluster version. Directories of all releases are still opened. |
| `LockWorkload` | Cancellations, a view change and releases follow each other on one table, so each has fewer locks. | It is new in this release. Growth is still measured between two sizes. |
| `LoginSafetyTest` | An account statement whose wait is killed closes its connection, instead of succeeding. | [Success promises that the change is in force](bugs/killed-account-statement-returns-early.md). |
| `SnapshotPrivilegeTest` | A view without its definer is 1045 instead of 1356. | That is MySQL's error. The read is still refused. |
| `MappedWitnessTest` | A witness without a known volume no longer counts. | [It could be stale](bugs/stale-witness.md). |
| `DefinitionCorpus` | An error on the origin satisfies a pattern for a difference. One view that casts a column became a procedure, so the follower's view casts only a constant. | That view shows the open `replica_view_loses_collation_of_cast`, which has its own test. |

## Of the later fixes and the speed changes

| Area | Finds | What held |
|---|---|---|
| `SET` and `DO`, logged views, the audit log, lock cycles, promotions and the router's count of crashes | 3 regressions: a nested function read the snapshot, a conflict was reported twice, and a view stopped a MariaDB replica | No change without a record on full volumes; seven faults of a zone without an error; 24 fatal statements that each reached two nodes |
| The lock manager's monitors, resignations, catch-up and the early warm-up | None | 412,000 recorded operations through 88 faults, and 400,000 locking transactions through 253 blips |

The histories had only 300 to 1,000 operations a second, so they did not reach the router's pacing, pinned threads or deferred drains. Those ran under faults only in the on-sale, whose answers were checked.
The checker left 31 shards undecided, and made four kinds of report. An illegal order was its own mistake, for a call that was killed before its commit. A 1213 after two crashes and a 1047 for a session that could not move are documented.
Seven requests of 5 to 11 s on cold nodes were attributed to a lack of CPU, without a control run.

## Near saturation, of programs, and of the migration

| Area | Finds | What held |
|---|---|---|
| Histories at 75 to 99% of ten cores, with 1 to 2 ms between nodes | 2, both in the locks of a moved session | 730,000 recorded operations and 1.2 million checked sales through 206 faults. No shard had an illegal order, one was undecided, and all nodes were identical. Pinned threads were observed; pacing and deferred drains only had their conditions. |
| Stored programs and locks | 6: a regression that sold a seat twice, three that could lose a row or payment, a stale read of a trigger, and `ROW_COUNT()` after a ping | 3,300 sessions with binary statements, replays and moves. 9,016 transactions through 81 pauses lost no wake-up. |
| The guide, from three loaded Galera nodes, and the upgrade from 0.4.0 | 4: a sequence moved back, a UUID changed on the way back, a copy waited for its own lock, and a graceful stop ended replication | Every step of the guide and the way back, also with kills and pauses. Upgrades of three members with routers, a replica, a standby and an archive had no client error or lost write. One of five members did not finish on four cores. |

| Fixes | Finds | Of those, caused by a fix | What held |
|---|--:|--:|---|
| Reads of programs, the order of calls, and promotions | 5 | 2: a call that never ended, and 1213 for `LOAD DATA` | 1,500 guarded sales, about 350 interleavings against MySQL 8.4, and nine promotions |
| A full member, released snapshots and large statements | 2 | 2, both beside a second member's fault | 36,000 acknowledged inserts, 577 released snapshots and 283 consistent dumps |
| Rejected rows, inserts, leases and table locks | 5 | 4: a repeated `ROW_COUNT()` that sold a seat twice, two kinds of deadlock among scans, and locks on unrelated rows | 76,910 recorded operations through 31 faults lost no commit. All 362 illegal shards came from that `ROW_COUNT()`. |

One report is unexplained. A routed `CALL` committed once, but its session was closed 10 s into a cut of 14 s, as its node left the primary component. A further 74,295 calls through three such cuts did not repeat it.

| Test | Change | Second reader |
|---|---|---|
| `OnlineChangeTest`, `ParentDeletionDuringChangeTest` | They wait for a [start](bugs/member-test-races-with-newcomer-start.md) and for a [log round](bugs/lock-tests-depend-on-setup-timing.md). | As strict |
| `DiskSpaceTest` | Two of three disks are small, since one such member now leaves. | As strict |
| `DiskShortageTest` | One case waits 9 s instead of 2 s for a full member's return, which now outlasts a blip. | None yet |
| `FullVolumeTest` | Any 1114 now fails a deletion. One case kills a node at the snapshot's release, instead of at a refusal. | That case is slightly weaker. The lock wait timeout of 3 s was removed on this reader's advice. |
| `TableLockTest`, `LockPlannerTest`, `InsertLocksTest`, `ConcurrentWriteTest` | They had relied on inserts without explicit locks. | As strict |

No independent test has tried the repairs of the finds in these fixes, nor the fixes of collations on MariaDB replicas, sequences, UUIDs, moved sessions, the queue of table locks for DDL, the leads, chains or the order of reservations.
