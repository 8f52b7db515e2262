# AUTO_INCREMENT in real-time order

## Problem

Ids must never repeat, and must be consecutive within a statement, because both JDBC drivers compute generated keys from the first
and from an `auto_increment_increment` that they read once. With a block for each node (last section), a sequential producer that
rotated over three nodes got 1, 17, 2, and a consumer of `id > last` saw 112 of 500 rows. A deleted explicit id was generated again.

## Two designs

**Exact reservations.** A node reserves just the ids of its waiting statements. They are dense, and ordered because the reservation
follows the statement's start. The plan was to fetch them with the barrier, but a replay on another node reuses ids, so a reservation
has to be durable, and a barrier writes nothing. It is a commit. The commit "Reserve ids only for the statements that wait" has this design.

**Shared ranges (chosen).** Nodes take turns within a reserved range, in chunks as wide as their usual statements, and each
generates above the highest id in its snapshot. Galera's form, a step of N, changes under the drivers and gives a lone client gaps.
Here the step stays 1, a sole owner has the whole range, and a rare large statement gets an exclusive reservation. Ids up to 32 are
reserved exactly, for installers whose session moves between nodes.

The highest id is a key that each inserting commit raises without conflicts. The index's last row would forget a deleted one. A guarded
delta needs an existing row, and enters the certification window. A keyspace in which a write never lowers a value needs neither.

Three local nodes, alternating runs, on a shared machine at load 25 to 97:

| | Blocks | Exact | Shared |
|---|---|---|---|
| 1,000 sequential inserts on random nodes: ids below an earlier one | 626 | 0 | 0 |
| Their log entries | 1,015 | 2,000 | 1,049 to 1,050 |
| Their highest id | 1,338 | 1,000 | 1,981 |
| Their median latency, ms | 1.3 to 4.0 | 3.6 to 6.6 | 1.7 to 2.1 |
| On-sale at 2,000/s: log entries a second | 2,004 to 2,014 | 2,330 to 2,465 | 2,005 to 2,009 |

The on-sale's CPU time varied by 30% between runs, so two clusters then ran at the same time, three times. Shared ranges took 2,565,
2,295 and 2,392 µs of the nodes' CPU for a transaction with its reads, against 2,466, 2,341 and 2,344 for blocks: +4%, -2% and +2%.
Capacity itself was not measured. An autocommit insert now has a barrier round, which it could skip before.

## A stable state in which every insert waited

The range kept ready doubles when it is consumed, and shrinks to a quarter when an exclusive reservation skips it. That passed every
test, but one on-sale run at load 97 had 2,372 entries a second. In a simulation with 10 ms commits (`SequenceLoadTest`), nearly every
insert waited from 3,000/s on: each node's reservation skipped the small range of the previous one, so it never grew.

| Change | Inserts that waited, of 50,000, with 9 nodes at 3,000/s |
|---|---|
| None | 49,954 |
| Use another node's extension if it suffices, and age owners only without waiters | 49,965; no gain beside the next either, so removed |
| Keep eight cycles ready for each waiting statement | 0 |

| Nodes | Statements/s | Rows in a statement | Ids for a row | Reservations for 100,000 statements |
|---|---|---|---|---|
| 5 | 100 | 1 | 2.3 | 81 |
| 5 | 30,000 | 1 | 1.2 | 18 |
| 9 | 30,000 | 1 | 1.6 | 40 |
| 5, one with 58% of the load | 30,000 | 1 to 4 | 3.5 | 34 |
| 5, likewise | 3,000 | 1 to 100 | 3.9 | 465 |
| 5 | 3,000 | 1, and 500 once a second | 2.3 | 254 |

A step of N uses between 1 and N ids for a row; Galera was not run.

## Twenty-five nodes

With [20 replicas](replicas.md#twenty-replicas-on-their-own-machines), writes stalled cluster-wide every few seconds. Reservations queue for the counter's lock, and `SequenceLoadTest` shows the stall once
each holds it for 100 ms and the nodes' loads differ. With equal loads it does not. Two causes feed each other:

- Ids advance at the busiest node's rate times the number of owners, but the range was limited to 131,072, which then lasts less than the queue. The limit is now for each owner.
- A request describes the statements that waited when it was made, usually one. Another node has long since reserved for it, yet it took exclusive values, and cut the range to a quarter. Such a request now only renews its owner.

Inserts that waited in the second half of 40 s at 14,000/s, in three seeds. The busiest of 25 nodes has 20% or 34% of the load.

| Change | 25 nodes, 20% | 25 nodes, 34% | 69 nodes, 12% |
|---|---|---|---|
| None | 34, 25, 29% | 31, 29, 46% | 19, 49, 62% |
| The limit for each owner alone | 16, 0, 0% | 34, 0, 0% | 19, 35, 48% |
| Ignoring served requests alone | 46, 34, 46% | 32, 25, 31% | 3, 0, 0% |
| Both (chosen) | 0, 0, 0% | 0, 0, 0% | 6, 0, 0% |
| Both, and no cut when a node joins | 0, 0, 0% | 0, 0, 0% | 0, 5, 4% |

Both also take the ids for a row from 11 to 28 down to 7 to 10, with 25 nodes. At first a request counted as served if one value was left. With a `SMALLINT`, one node then always came too late, and a statement waited 29 s instead of 0.1.
It now needs a margin that grows with its waiting statements. One case got worse: a `MEDIUMINT` on 25 nodes at 10,000/s and 10 ms commits has 71% waiting instead of 46%, with half the ids for a row.

When all nodes first inserted at once, the slowest statement waited 5.0 s with 25 nodes and 13.7 s with 69, at 100 ms for each reservation. A request was built when it joined the queue, so it described one statement, and the later ones
passed through the queue again. It is now built when the lock is granted, which gives 2.6 and 7.0 s in the same simulation. One pass remains, which at an ordinary 10 ms takes 0.26 s with 25 nodes.
A reservation that every node computes when it applies the request would need no lock. It changes the log's format, and was not built.

## Release 0.1.0: a block for each node

Only the last was built.

| Option | Verdict |
|---|---|
| Galera's offset and step per member | The step changes with the view while connections cache it. |
| A counter in the inserting transaction | All inserts into a table conflict. |
| Blocks per node, reserved by separate transactions | Chosen. Ids are not ordered across nodes. |

### Traps

- Another node can insert an explicit id inside this node's block. A generated id then looks like a duplicate, and
  REPLACE would overwrite an unrelated row. Such a conflict discards the block and restarts the statement.
- A statement that moves from the event loop to a worker runs twice, so it returns its ids first.
- Raising the counter for each explicit id would cost a restore one commit per row. It is raised once per statement.
- Blocks first only grew. With three connections inserting explicit ids near the maximum and nine generating ids, on
  three nodes, the nodes kept discarding full-size blocks: 57,483 rows used ids up to 7,159,777. Starting small again
  after a discard gave 44,984 rows with ids up to 81,017, at 9,573 instead of 12,717 successful statements in 5 s (one
  run each). Neither run repeated an id or replaced a row.
