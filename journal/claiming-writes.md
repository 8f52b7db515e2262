# Writes that claim a row

## Problem

On one MySQL server, `BEGIN; INSERT INTO request (id) ...; call a gateway; COMMIT` calls the gateway once for each id, because a second insert waits. Here both inserts
succeeded on two nodes, and one commit got 1213 afterwards. The same held for an increment, even on one node, and for an `UPDATE` after a transaction's first lock.
The data was always serializable. Only an effect outside the database, between the write and its commit, can differ.

TPC-C had the converse for reads: two deliveries are told the same oldest order by a plain query, and 1.6 to 3.0% of all attempts aborted. Of the public drivers that were
searched, those derived from OLTP-Bench and BenchmarkSQL mostly send that plain query, and some add `FOR UPDATE`. The benchmark keeps it.

## Options

A node cannot know whether a client will act before its next statement, so exact behaviour costs a commit round for each write. Only the chosen options were built.

| Option | Assessment |
|---|---|
| Every write is explicit | Three more rounds for a sale, and 50 for a transaction of 50 inserts. |
| Publish the locks of a transaction that has been idle for a while | Duplicates usually arrive together, so it misses the main case. It also adds load when a node is slow. |
| Every conditional `UPDATE` is explicit | An ORM's optimistic locking would pay a round for each entity. |
| **The first insert of a chosen key, and the first increment of a counter that is not hot** | Chosen. As a first statement the request replaces the barrier. |
| **A shape whose replay has differed** | Chosen. A mismatch is exactly the event that a client was told something outdated, and it names the statement. |

A write of such a shape locks explicitly. For a query that would be wrong: one price change fails all buyers, who would then queue for a row that they never write. Its reads only count as
contended, and the [predictor](update-locks.md) still decides by key. The mark lives with the statement's digest, since a plan expires after 30 s.

**What remains:** the first collision of a later write on each node, and increments of a hot counter.

## Measurements

`bench aborts`, 48 terminals on three nodes that share 12 cores with the clients, two runs of 12 s after a start: TPC-C aborts 0.71 and 0.39%, at 257 and 558 commits/s. Deliveries
still abort in 15 and 8% of their attempts; each node has to see a mismatch, and two deliveries of each warehouse, before it locks. The other two workloads stay at 0%.

Statements on 100,000 rows in autocommit, on the same cores, beside 12 writers on all nodes that each pause for 15 ms. One run each, in ms; no writer failed.

| Idle, busy | `UPDATE` | `INSERT ... SELECT` | `DELETE` |
|---|--:|--:|--:|
| `SERIALIZABLE` | 695, 1,105 | 698, 1,031 | 579, 1,084 |
| `REPEATABLE READ` | 707, 1,026 | 649, 560 | 699, 1,089 |
| `READ COMMITTED` | 609, 1,219 | 732, 587 | 497, 1,083 |

A hot row takes 60 locking increments a second over three direct nodes, and its holder's node is paused for 8 s. The holder got 1213 and the counter was right in every run. On a fresh cluster on the 12 cores,
the p99 of the other nodes over 18 s was 69, 37, 67 and 46 ms, and the first second's worst latency about 170 ms. Directly after the large statements it was **1,439 ms**, and then 63 ms.
On cores with a load average near 100 it was 1,027, 737 and 146 ms.
In the slow runs a turn took 10 to 20 ms on a disk shared with other work, so the row was near saturation, but their cause was not established.
