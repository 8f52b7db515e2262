# Checking the changes since `c761dfd`

## Problem

The server gained writes without a read barrier, a barrier over the lowest quorum, update locks, more deltas, derived counts, loose and
skip scans, and a range-certified backfill. Each can break one of the eleven [promises](../docs/guarantees.md) or the isolation table.
The [history check](history-checker.md) reached only some: its counted ranges had at most 10 rows, and counts are derived above 32.
An independent review extended the check and ran it.

## Additions

- `AGGREGATE_READ` stores a list of length n as the rows n to 2n - 1. `COUNT`, `MIN` and `MAX` then each name a version, so the existing cycle search decides them.
- `FRESH_READ` also probes with a guarded increment, `INSERT ... SELECT`, a stored subquery and a foreign key, at each isolation level.
- Lists get autocommit `UPDATE`s, counters more delta forms, and count-then-insert larger ranges and a single-statement form.
- One more client per workload and node thinks for up to 100 ms, the time during which a lagging node still skips the barrier.

Eight defects were compiled into the server and enabled one at a time, each for one or two rounds of blips on three nodes. All were found, and the same build passed with none enabled.

| Defect | Violations |
|---|---|
| A write of zero rows is not confirmed | 114 wrong answers, 3 answers without a quorum |
| A write's error is not confirmed | 3 wrong answers, 1 without a quorum |
| A write without a barrier certifies no plain read below `SERIALIZABLE` | 2 wrong answers |
| A derived count is not certified; a reverse scan that stops early is not | A cycle in every round |
| A derived count ignores deletions; a loose scan, or a skip scan, ends at its first seek | 16, 142 and 73 invalid reads |

## One server bug

On `16d0a180`, two `REPEATABLE READ` transactions saw two versions of one row. Both overlapped a copy of their table. Since `dea2a40e`
the old keyspace is deleted uncertified, so their snapshots could advance past it. A separate review found it first, and `532e892a` fixes it.
This review had read `dea2a40e` and wrongly concluded that plain reads at that level need no conflict: a snapshot advance depends on it.

The check was weak here. It had 2 hits in 24 minutes on five nodes, and none on three, probably because a short transaction on a busy row
conflicts before the copy is published. `LONG_SNAPSHOT_LIST_APPEND` pauses after its first read. Beside `SCHEMA_CHANGE` and without the fix,
it reported a lost write and a cycle within 3,400 operations, where `SNAPSHOT_LIST_APPEND` found nothing in 58,000 and `BANK` nothing in 55,000.

## Runs

Each ran once, five nodes on an 8-core VM and three on a 4-core VM. The commit is the server's. **No five-node run lasted the planned hour**:
the first was stopped for the fix, and the second for lack of time.

| Commit | Nodes | Minutes | Scope | Seed | Rounds | Million operations | Violations |
|---|--:|--:|---|--:|--:|--:|--:|
| `16d0a180` | 5 | 24 | All | 906111 | 18 | 1.2 | **2** |
| `16d0a180` | 3 | 60 | All | 598340 | 68 | 3.0 | 0 |
| `16d0a180` | 3 | 10 | Blips; four of the extended workloads and schema changes | 8816 | 41 | 1.4 | 0 |
| `696385b4` | 3 | 16 | Blips; schema changes beside each of eight workloads | Various | 64 | 0.5 | 0 |
| `12e1a632` | 5 | 39 | All | 268557 | 44 | 3.0 | 0 |
| `b28dc9c6` | 5 | 12 | All | 761363 | 10 | 0.6 | 0 |

Simulator seeds 9,000,000 to 9,099,999 passed on `16d0a180`, and 9,200,000 to 9,219,999 on `d93f8b04`. The simulator never skips the barrier.

## Power loss on separate machines

Five 2-core VMs ran `16d0a180`, and a sixth ran the workloads through a driver that is not in the repository. All five lost their
processes and unsynced writes at once. Three were restarted and the history was checked on them, and then all five were compared.

| Disks | Operations | Unknown outcomes | Quorum served after its start | Lost or wrong |
|---|--:|--:|--:|--:|
| Unrestricted | 127,955 | 169 | 14 s | 0 |
| All limited to 600 IOPS; the sequencer stayed down | 61,339 | 182 | 11 s | 0 |
| Two of the restarted three limited to 30 IOPS for the last 9 s | 88,620 | 169 | 12 s | 0 |

The first run reported `UNAVAILABLE` for 94 requests that were in flight at the power loss. A dead machine sends no reset, so they waited for
the client's 2-minute timeout. In the other runs the client's machine sent TCP keepalives after 5 s.

## Changed tests

All changes to existing tests up to `b28dc9c6` were read. Those not listed only add cases or follow an interface.

| Change | Verdict |
|---|---|
| Prepared differential statements bind times and negative numbers (`52b990f`) | Stricter. |
| They keep negative numbers for one column, and invalid times, as literals (`fb2b6204`) | **Weaker**, also when that column is signed. `parameter-exclusions.sql` compares fixed cases again, and all match. |
| Differential constraints add a unique key with `ALGORITHM = COPY` | Stricter: BlipDB ignores the clause, and four error codes are no longer equivalent. |
| `IndexBuildFailoverTest` (`b78ddccf`) | As strict: the row count is that of `c761dfd`, and the writers now provably run first. `BatchPacerTest`'s bound halved with the duty cycle's change. |
| `PendingChangeTest` reports a batch's conflict itself | As strict: `IndexBuildFailoverTest` has the hot row with the real runner. |
| `RowLockTest` no longer assumes that nodes are served in arrival order | As strict: a new test asserts the exact order. |
| `DrainPacerTest` on a simulated clock; three new examples in `unsupported.sql` | They follow the new behavior and assert as much or more. |

## Mistakes

- The first autocommit append recorded its empty read before it withdrew the append, which gave 738 false invalid reads.
- `FRESH_READ` alone reports `UNAVAILABLE` in a long blip, because only explicit write transactions count as progress. The check is unchanged, and the manual says so.

# Checking the changes since `c513ed0`

Recovery, locks, replay, ids, collations and the router changed. An independent review checked the promises from outside. Everything ran
on one 32-core machine with a load average of 85 to 200, so nodes also stalled at random, and **no latency here means anything**. Each run was made once.

## Promises

| Promise | Checked by | Result |
|---|---|---|
| Durability, one order, fresh reads, strict serializability, truthful errors | The history check, and the clients below | Held |
| No answer without a quorum; no view change in a blip of up to 8 s | The same; cuts of 1.5 and 13 s with changed accounts and half a transaction | Held |
| No promise about data depends on a clock | Pauses of up to 10 s; clocks were not set | Held |
| Recovery waits for proof, and says for whom | Empty disks with an old member list, a wiped founder, one disk of five rolled back with and without its witness, a failed fsync, changes of members without a quorum | Held |
| No client ends a node | 900 MiB volumes filled, then a restart; 1.1 million rows updated beside 345 MiB heaps; statement caches and `IN` lists on 1 GiB | Held: errors 1114, 1197 and 1041 |
| Through a router, only error 1213 and no unknown outcome | The clients below | Held for sessions that can move. One that waits in `GET_LOCK` cannot, and got 2013 or 1047 five times in nine faults. |
| Locks exclude across nodes | Holders that think for up to 3 s; payments under `FOR UPDATE` | No two holders both committed, and no payment was repeated without a fault |
| A moved session keeps its row locks | An idle holder with one waiter | **Not always**, see below |
| `c513ed0` upgrades under load, and its data opens | See below | Held |

## Runs

The clients are scripts that are not in the repository: payments, long lock holders, a `SKIP LOCKED` queue, an outbox that checks the order of ids,
and counters by increment, by read and write, and under a named lock. Their faults are pauses of 1 and 8 s, cuts of 2 and 12 s, kills and graceful restarts.

| Commit | Check | Nodes | Faults | Operations | Violations |
|---|---|--:|--:|--:|--:|
| `796e3a6c` | History, direct, seed 753770 | 5 | 12 | 356,000 | 0 |
| `1715fc90` | Clients, two routers | 3 | 9 | 31,000 commits | 0; one of 1,783 payments was repeated, at a kill |
| `0796763c` | Clients, direct | 3 | 8 | 36,000 commits | 0 |
| `0796763c` | History, two routers, seed 361404 | 3 | 21 | 376,000 | 0 |
| `731b37e1` | History, direct, seed 635723 | 3 | 6 | 136,000 | 0 |
| `731b37e1` | History, two routers, seed 332296 | 3 | 9 | 56,000 | 0 |
| `94a19ba9` | History, direct, blips, handovers and kills, seed 980591 | 3 | 15 | 308,000 | 0 |
| `94a19ba9` | The same, two routers, seed 224908 | 3 | 12 | 186,000 | 0 |

The divergence marker, the independence from ICU and the relay's queues were not checked on processes.

**A routed holder's locks.** They survived all 7 pauses, cuts and kills of other nodes than the sequencer, and a graceful restart. When the
holder's node was the sequencer, they were lost in 1 of 10 pauses and 2 of 6 kills (`0796763c`), and the holder got 1213. The likely cause, by reading: the
150 ms of silence include the election, so the revocation can be ordered before the takeover. A direct holder that was paused for 8 s lost its lock after 0.22 s, as documented.

**Upgrade.** Three nodes of `c513ed0` ran the on-sale beside text primary, unique and foreign keys, `AUTO_INCREMENT`, new accounts, named locks,
`LOCK TABLES` and `FOR UPDATE`. The first run (`796e3a6c`) also downgraded a node, and killed one during the collation migration. Its on-sale could not
verify, since it ended while a node was down. The second (`0796763c`) verified 7,741 bookings. Both kept every acknowledged row and increment,
with identical replicas. So did a backup taken under load, and three data directories that were left by `kill -9`.

## Changed tests

Changes up to `796e3a6c` were read. Those not listed only add cases or follow an interface.

| Change | Verdict |
|---|---|
| The simulator's final drain got 40 s for each transaction instead of 40 s in all (`75bafbc7`) | **Weaker.** With the old limit, seed 1670 failed. That limit had become wrong, since clients pause for up to 1 s while they hold locks for which others now wait. It is 40 s in all again, without those pauses; 2,000 seeds pass. |
| `InterleavingTest` excused a skipped row or error 3572 after any earlier transaction | **Too weak** once releases were awaited. Only an overlapping transaction counts now. Its other exemptions follow the documented behaviour. |
| `DonorDiskTest` deletes instead of inserting | As strict: the insert is now rightly refused, and the deletion is a commit that the joiner must also get. |
| `StaleSnapshotTest` has no `AUTO_INCREMENT` | As strict: such an insert no longer skips the barrier, and all eleven cases still assert that the stale snapshot was used. |
| `ProtocolFuzzTest` allows 1235 | As strict: a mutated character set is now refused. |
| `MonitoringTest`; the simulator's workload; `EnvironmentFaultTest` | Stricter, or as strict for the new behaviour. |
| `commitWithoutReplay` | As strict where 1213 is expected, and stricter where a commit is. |
| `PendingChangeTest` and `ConcurrentWriteTest` take another lock first | As strict: certification still decides alone. |
| The simulator's restart phase is 800 ms; an operator confirms disks; `DiskFailureTest` confirms them | As strict for the new promise. The operator acts only if the test's own rule finds no proof, and `POWER_LOSS` still demands a bare quorum. |
| The failure budget uses the configuration in force; a failed write is mostly no power loss | Stricter: more disks may be lost, and the page cache may survive. |
| `SimulatedDiskLossTest` swaps kills and power losses | As strict: witnesses now vouch for the outdated nodes, and the broken variants still fail. |
| `RowLockTest` | It follows the new design. A silent holder now blocks for 150 ms instead of 80, and waiters depend on an election. |

## Mistakes

- The first network cut left UDP open, so the isolated node still passed its barriers.
- Three recovery scripts slept for a fixed time, tried the second sale before the nodes listened, and passed for that reason. They were run again.
- A routed holder that read `@@wsrep_node_name` in its transaction failed every move, rightly: the answer differs on the next node.

# An hour on separate machines

Since `e44d2d8e` the lock table, the transaction state, the write buffer, the certification window, large writesets, the statement path, failure
detection and routed logins were rewritten. An independent review checked the promises with clients and a checker that share no code with the repository.

## Method

Five 4-core VMs ran the nodes with default settings, and two more a router each. On one of those, 114 clients recorded each transaction with its answers
and times, directly and through both routers. The other ran `blipdb bench` at 1,000 transactions a second. The run lasted 61 minutes, once:
19 on `d203fe10`, 21 on `d9f113aa` and 21 on `67f0cc9d`, with one set of data. `93cfb23f` came later.

Most writes also insert a ledger row without a unique key of their own, so a second commit would show. Each five minutes of history were checked
under faults, and again at the end against each of the five replicas. The checker found all 18 defects that were put into a copy of a history.

| 244 faults | Count |
|---|--:|
| Power loss that drops unsynced writes: one node, a zone, all nodes (three times with slow disks, once during a cut) | 6, 6, 6 |
| Kills of a minority, of all nodes and of the routers; graceful restarts; wiped disks | 23, 5, 1; 10; 10 |
| Pauses of nodes for 0.3 to 13 s, and of a router | 25, 7 |
| Cuts: full, between nodes, from the routers, one-way, flapping, of random links, and into three parts | 29, 16, 5, 17, 21, 33, 3 |
| Packet loss or reordering; slow disks | 18; 3 |

## Results

| Promise | Of 2.79 million operations | Violations |
|---|---|--:|
| No acknowledged commit is lost, none happens twice, no failed one is visible; ids are unique and increase | 912,778 ledger commits, 161,000 failures, 530 unknown outcomes | 0 |
| No seat is sold twice | 103,075 seats, and 3.4 million transactions of `bench` | 0 |
| Fresh reads on another connection | 233,262 | 0 |
| Strict serializability | 267,656 transactions in dependency graphs; transfers, and write skew on rows and predicates | 0 |
| Large transactions are atomic | 239 of 30,000 rows and 10 to 38 MB, beside small writers of those rows | 0 |
| Through a router, only 1213 while a minority fails | 59,994 new connections among them | 0 |
| No error but 1213 on a direct connection in a blip | 158 blips | 0 |
| Identical replicas; no node exits by itself | All rows of the clients, and `blipdb verify` | 0 |
| No order is paid twice under `FOR UPDATE` | 34,546 charges | 0, but **31 charges were repeated** by transactions of which only one committed |

Routed inserts never paused for over 1.5 s while a quorum and a router ran. They resumed 11 to 14 s after a power loss of all nodes, which includes 3 to 5 s until the restart.
The checker excuses errors from the start of an outage until 6 to 35 s after its end, 478 s in all. It does not check view changes, clocks or prepared statements.

**Repeated charges.** In 25 the client that lost its lock was direct, and its node was cut, paused, killed or just restarted. Two routed ones were in a pause of their router,
and three in or just after an outage of all nodes; the last of those was not traced. The remaining one was a fault: a routed holder lost its lock 0.18 s after the grant, in a partial cut of 0.3 s.
By reading, a heartbeat that a relay had overtaken replaced the newer one and showed a lag, which bypasses the router's timeout. A test reproduces that, and `d9f113aa` ignores
such a heartbeat. No routed holder lost a lock in a later cut of a minority. That this was the cause on the machines is not proven, and a heartbeat that is only delayed can still show a lag.

**Not fixed:** in three of the 25, a node that had stalled gave its client a lock that was already revoked, up to 0.7 s after the other client had committed.
A node doubts a grant only if heartbeats say that it is late, and after a stall it may not have read them yet.

On one loaded machine, `4d7f879c` passed `blipdb check --routers 2` for 10 minutes (five nodes, seed 727746, 480,000 operations) and `scripts/test-upgrade`.
The README's commands, except `scripts/test`, worked from a fresh clone, and its cluster commands from the archive, which has 83.5 MB.

## Changed tests

Changes from `796e3a6c` to `67f0cc9d` were read. Those not listed only add cases or follow an interface.

| Change | Verdict |
|---|---|
| `LoadedBlipTest` checked a relayed member's log instead of what it had applied (`5ce2c67d`) | **Weaker.** The old assertion passes, and both are made now. |
| The routed simulation's `Application` accepted any error of a session's first request (`d02b312b`) | **Weaker.** It is checked like any other again. Checking logins is stricter. |
| `RoutedSimulationTest` had 9 seeds for three severities instead of 12 for two (`91bec48a`) | **Weaker.** Each has six again. |
| `DebeziumTest` connects to nodes, after one unexplained close through a router in a draft | **A gap:** Debezium through a router is untested. No such close occurred in the logins above. |
| The simulator's drain; `InterleavingTest` | Stricter. The shared event loop changes no assertion. |
| `ExactlyOnce` lets a message pass a background broadcast | As strict for the new contract: duplicates and any other reordering still fail. |
| The simulator's marker inserts are declared as generated keys | As strict: they lock as they did before. They do not exercise a claiming insert. |
| `DiskFailureTest` fills the ballast's space, and waits for the admin port | As strict: the assertions are unchanged. |
| `RowLockTest`, `LockTableTest`, `BlipTrackerTest`, `MonitoringTest` | Stricter. A movable holder's timeout follows the documented 300 ms. |
| `HistoryCheckTest` can also draw the isolation of a host | As strict: its seed may select other blips, and the direct checks are unchanged. |
| `CatchUpTest` waits 300 ms; `LinkMonitorTest` has a longer first silence | They follow changed timers, with the same assertions. |
| `SmallHeapTest`, `ClusterResourcesTest`, `LargeWritesetTest`, `CatalogSizeTest`, `ClientMemoryTest` | As strict for the new heap budget: each still crosses its limit. |
| `ConcurrentWriteTest` and `RolledBackDeltaTest` take another lock first; `SourceReplicationTest` turns TLS off | As strict: deltas are still tested, and `SourceGuardTest` has TLS. |
| `ObservedGroup` passes previews; `DrainedStore` always prepares a write | As strict: the invariants see the same ordered events. |

## Mistakes

- One part was checked as complete while it still ran, and so showed writes without a record.
- The checker first counted any charge after the committed one as a violation. After two reports it counts one only if its transaction began after that commit, or no fault was near. Those are among the three above.
- It reported one pause of 7.5 s as unavailability. The cluster was then cut into three parts, with no quorum.

# The last history check of release 0.3.0

An independent review ran `ca28cff0` with five nodes, two routers and 40 direct and routed clients, on eight cores of a machine with a load average of 45 to 160.
The scripts are not in the repository. Random transactions were executed again in SQLite in the order of the binary log, beside payments, queues, counters, named and table locks, DDL and `KILL`.
The 36 kinds of fault were pauses, cuts, packet loss, disk stalls, kills, restarts, wiped, rolled-back and failing disks, and power loss of one, two or all nodes. Each run was made once.

| Seed | Minutes | Operations | Faults |
|---|--:|--:|--:|
| 9101 | 11.0 | 130,626 | 50 |
| 9202 | 9.7 | 99,285 | 44 |
| 9303 | 9.7 | 69,782 | 40 |

No acknowledged commit was lost or applied twice, no failed one was visible, commits and plain reads matched the serial execution, and the replicas were equal. No blip changed the view. These were all violations:

| Violation | Count | Explanation |
|---|--:|---|
| `SKIP LOCKED` omitted a free row, or `NOWAIT` refused it: **a wrong answer** | 30 | All overlapped a waiting `FLUSH TABLES WITH READ LOCK`, the symptom of [an open bug](bugs/withdrawn-table-lock-hides-free-row.md). |
| A routed session in DDL, `LOCK TABLES`, `GET_LOCK` or `RELEASE_LOCK` was closed in a crash | 4 | The open `pinned_session_is_closed`. |
| A routed read-only transaction got 1213 in a crash | 1 | The open `read_only_transaction_fails_in_crash`. |
| A write got 1205 in a blip | 8 | The clients set `lock_wait_timeout` to 1 s, and each met `LOCK TABLES ... READ`. In six the blip kept the holder waiting. In two it began as the lock was released, and its time counted. |
| An `UPDATE` of 20,000 rows got 1213 for a lock cycle during a table copy | 1 | **New**, and repeated without faults. [Not traced](unreproduced-reports.md#seen-and-not-traced). |
| A queue worker's `COMMIT` got 1213, so its job was taken twice and committed once | 1 | [Not traced](unreproduced-reports.md#seen-and-not-traced). |

The checker accepts errors of a client whose own node or router has failed, or while all nodes are down; 1213 in the random transactions, list appends, later writes and sales of the last unit; and timeouts of table locks.
It does not decide whether such a 1213 was needed, or whether `SKIP LOCKED` and `NOWAIT` were right about contended rows. Wiped nodes caught up from the log, so these runs had no full copy. A further minute with `log_retention` at 1 MiB had 10,065 operations, four requests for a full copy and no violation. Clocks, server-side prepared statements and changes of members were not exercised.

# The history check of release 0.4.0

An independent review listed what the requirements and the manual promise, recorded each request and response of 64 clients under faults, and checked the record. The scripts are not in the repository, and share no code with it.

## Method

Five members, two replicas (one in a pool of its own), a standby and two routers ran on six cores, each node with its own network namespace and ext4 volume. A power loss shuts the file system down without a flush,
drops the node's packets, and erases its witness. Each one discarded an unsynced file that had been written to prove that. Only one member and one router used the optimizing compiler, which would otherwise have taken the cores after each restart.
`log_retention` was 32 MiB, to provoke full copies.

A run has three segments on one cluster: on loopback; with 1 ms added between nodes (1.3 ms measured); and with that delay and the on-sale through both routers, at 80% of the rate that 512 closed-loop connections
had just reached beside the recorded clients. Faults follow each other after 1 to 6 s. Each segment's record is checked against the tables of all seven serving nodes. At the end those of two nodes, and of the promoted standby, must still be the same.
40% of the operations use server-side prepared statements. The checker detected each of 24 deliberate corruptions of a record.

| Promise | Workload and check |
|---|---|
| An acknowledged commit is stored once, a failed one never, and an unknown one atomically | Most writes add a ledger row without a unique key. Transfers by statements, trigger, `CALL` and pipeline; clients that disconnect after sending `COMMIT` |
| One order, and strict serializability | Equal tables and `blipdb verify`; a dependency graph of list appends; snapshots that sum all balances |
| Fresh reads on every member, replica and router; no data without a quorum, or from a standby | A reader for each endpoint that takes no lock; "zero rows", 1062, 1451, 1452 and "sold out" each need a committed cause |
| No seat is sold twice; locks exclude, and survive blips and moves | Payments under `FOR UPDATE`, held for up to 2 s; claims of a unique key; a queue and seats with `SKIP LOCKED`; named and table locks |
| A counter sells exactly its stock, and keeps what it has promised | Guarded decrements in transactions, with autocommit and in calls; in the second run also read afterwards |
| A program has each effect once; chained calls sell each unit once, in real-time order | Twelve clients call for one row in bursts, beside transactions; triggers that fire triggers; a call with two commits |
| Unique and foreign keys hold; generated ids are unique and increase | Addresses that differ in case and accents; `RESTRICT` and `CASCADE` |
| Each statement of a batch has its own result | Multi-statement requests, and pipelines with and without autocommit |
| A moved session keeps its state | Variables, prepared statements, connection id, `LAST_INSERT_ID()` |
| DDL is atomic on all nodes, and a new index equals its table | Two clients add and drop columns and indexes, and copy the tables in use |
| A blip causes no error, view change or full copy; a minority's fault stops no other endpoint; all nodes rejoin | Every error is classified by its route and the faults that it overlaps; a writer for each endpoint |

The faults are pauses, disk stalls, packet loss, and full, partial, one-way and flapping cuts, for 0.2 to 7.5 s or for 14 s; cuts from the clients; a partition without a quorum; kills, graceful restarts and reboots;
wiped and rolled-back volumes; and power loss of a minority or of all. They hit members, replicas, the standby and routers, also together.

## Results

Each run was made once. The second had half the length, and shared its cores with builds and tests. It ran `5842eb69` with the fix of the deadlock below.
**Neither ran the final code**, nor the fix of a [hang of chained calls](bugs/call-waits-in-chain-for-own-lock.md) that a test showed meanwhile.

| | `da9608ad`, seed 4001 | Second run, seed 4002 |
|---|--:|--:|
| Minutes under faults | 30.6 | 16.1 |
| Faults; power losses among them; of all members | 154; 15; 3 | 57; 13; 3 |
| Recorded operations; commits with a ledger row | 575,201; 307,516 | 170,454; 85,798 |
| Calls; chained writesets, at least | 75,663; 44,843 | 17,356; 9,425 |
| Pipelined batches; schema changes; requests for a full copy | 24,329; 748; 8 | 6,042; 306; 2 |
| On-sale: capacity and offered rate in tx/s; commits under faults | 897, 717; 438,224 | 173, 139; 47,841 |
| **Lost or repeated commits, and wrong answers** | **0** | **0** |
| Deadlocks between a parent's deletion and a child's insert | 64 | 0 |
| Requests that waited for over 10 s outside of faults, apart from DDL and table locks | 1 | 12 |

During a minority's fault no other endpoint went without a commit for more than 1.2 s. These were all other findings of the first run:

| Finding | Count | Explanation |
|---|--:|---|
| 1213 for a lock cycle in a transaction with one insert of a child, or one deletion of its parent | 64 | **A bug**, [fixed](bugs/parent-deletion-deadlocks-with-child-insert.md) |
| The same error after the insert had been answered, while a concurrent deletion of its parent committed | 8 | The second run had 5. They were attributed to the insert's weak lock, which [was wrong](#review-of-the-checker-and-of-two-findings). |
| `LOCK TABLES` took up to 30 s with `lock_wait_timeout` at 1 s, and others got 1205 behind it | 8 in the first segment | It awaits the [lease of a rebooted member's predecessor](bugs/second-process-ends-revoke-early.md), and further faults prolonged that. Only the protocol's page said so; those for users now do. |
| A routed session in DDL, `LOCK TABLES`, `GET_LOCK`, `RELEASE_LOCK` or a call with two commits lost its node, and was closed or got 1047 | 13 | The open `pinned_session_is_closed` |
| A routed read-only transaction, and a payment whose plain read had changed, got 1213 in a crash | 2 | Their replay differs, as documented |
| An effect under a lock was repeated, and at most one of its transactions committed | 15 | That payment, and holders whose own node or router, or the quorum, had failed. None was in a blip. |

**The on-sale did not keep up with 80% in two of three parts.** Restarted nodes take CPU from the same six cores, and one part had 14 s without a quorum and a power loss of all nodes. Those committed 519 and 426 tx/s, with a backlog of up to 87 s,
so they tested an overload. Its 188,035 failed requests, which include those still queued at the end, were in the two parts that stopped a router. The part without that had none. Its own verification found no wrong answer.

**The second run's 12 long waits** were sales of one hot row that took 10.0 to 10.9 s and committed, while a single insert took 0.3 to 0.5 s. Seven were the first calls on the cold cluster. The other five queued behind about 20 calls,
which ended at two a second during a copy of the ledger. So they did not hang, but shared no rounds either; [the likely cause](#review-of-the-checker-and-of-two-findings) is the load of the machine. Its other errors were of the kinds above, and its longest gap between commits was 2.1 s.

## Gaps

- The checker accepts the documented errors while a client's own node or router has failed, or there is no quorum, and 1213 after a plain read. It does not decide whether such a 1213 was needed, or whether `SKIP LOCKED` was right to pass a row.
- The on-sale's failed requests have no times, so only their first examples were compared with the faults.
- A power loss drops the page cache and the uncommitted journal, but not a device's write cache, and tears no sector.
- Not exercised: clocks, changes of members or accounts, `KILL`, the global read lock, DDL of programs, temporary tables, TLS clients, the binary log, and a promotion under load, which `blipdb check --standbys` has.

## Mistakes

- The checker took only `GET_LOCK` for a statement that pins a session, and reported two closes in `RELEASE_LOCK`. The manual lists both as irreversible.
- It first accepted every 1213 of the foreign key workloads, so the first segment looked clean. Reading the accepted errors by statement showed the deadlock, and a list of long waits showed those of `LOCK TABLES`. Both have rules now, except the wait of `LOCK TABLES` itself.
- The rule for that deadlock first also reported the inserts that had lost their parent.
- The first run's one long wait was a login of 75 s. It began 7 ms after its node's power loss had started, and the client turned TCP keepalives on only after the handshake.

## Review of the checker and of two findings

Someone who wrote neither the checker nor the code compared the checker's changes with the promises and the manual. The records had been deleted, so the findings were traced in the simulator.

| Change of the checker | Verdict |
|---|---|
| A routed session may be closed in `RELEASE_LOCK` | **Justified.** Its effect outlasts a rollback, so the session cannot move until the request ends, and a node that leaves the primary component closes the holders of named locks. |
| A 1213 is accepted after a child's insert was answered, if a deletion of its parent committed | **Not justified, and removed.** These inserts choose their key, so they are claims and hold the parent when they are answered; weak locks do not apply. The rule also accepted a deletion that committed only because the insert's transaction had failed. Every such 1213 is a violation now, whatever its message. |
| A full copy is a violation only after a blip | Justified: the promise covers gaps of 8 s with the default `log_retention`, and the runs cut that to 32 MiB. |
| Keepalives before the handshake; `lock_wait_timeout` of 1 s only around `LOCK TABLES` | They change the client, and no rule. |

**The 1213s of children.** The workload had none in 1,553 simulated rounds without DDL. Beside `ALTER TABLE` it showed two bugs, both fixed: [an insert was answered after its parent's deletion](bugs/restarted-insert-misses-parent-deletion.md),
and [a real lock cycle](bugs/parent-deletion-deadlocks-after-copy.md) at the end of a copy. Neither gave exactly the recorded combination: the first ends in "conflict", and the second fails the insert or the deletion itself.
So **a "lock cycle" after an answered insert was not reproduced**. With both fixes, 2,772 rounds beside 2,178 changes of columns and indexes had no 1213; in 1,019 of them a second client copied the ledger, and a quarter of those had a pause or cut. Routers were not simulated.

**The long waits of calls.** The copy was the wrong guess. While one was pending, 24 calls took 3 lock requests, as without it. Behind the table lock of its last step they took 5 to 77, and 23 or 24 of them were chained again afterwards.
Starvation reproduces the symptom: with all nodes running for 50 µs in every 25 ms, 30 calls took 27 lock requests and 2.7 s. With the chain's limit of 20 ms raised to 2 s they took 3 requests and 1.6 s.
That limit bounds the wait of other transactions, and would have to follow the round time; see [`starved_node_does_not_chain_calls`](bugs/starved-node-does-not-chain-calls.md). That it caused the recorded waits is an inference from the load of that run.
The first 24 calls on new tables took 16 to 20 requests even without starvation, which fits the seven waits on the cold cluster.
