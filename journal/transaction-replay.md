# Replay after a lost certification

## Problem

Certification compares what a transaction scanned, not what it was told. Two sign-ups that search an index on `realm` for different email
addresses, find nothing and insert, conflict. So does a transaction that tests `stock > 0` of a popular product with any sale of it.
Applications that never see a deadlock on MySQL for such code answer with HTTP 500. A router also needs to rebuild an open transaction on
another node, which is the same operation.

## Design

The session records each statement of an open transaction with its nondeterministic inputs and a digest of its response. After a conflict
it rewinds its state, executes the record on a fresh snapshot and compares. No executor code knows about it, apart from the five sources
of nondeterminism. The options below were decided by reasoning, and not built, unless they have numbers.

| Question | Chosen | Rejected |
|---|---|---|
| What is compared | The response | Predicates certified with the rows: each operator would need its own rule, and a move would still need replay. |
| Where a record starts | After `BEGIN`, which is part of the rewound status | At the request: `COMMIT AND CHAIN` and `INSERT ...; BEGIN` would put a commit into the record. A replay now refuses to commit at all. |
| What a statement keeps | Its text or parameters | Its plan: `EXECUTE ... USING @v` and `PREPARE ... FROM @text` depend on values that a replay may change unseen. |
| Inputs | One queue for each source, table and size | One list: a replay that evaluates `RAND()` for more rows would take an id as a random value. `RAND()` keeps only its seed. |
| Hash | SHA-256, truncated | Murmur3: other users choose the data, and its collisions can be constructed. |
| Errors of timing | Repeated without executing the statement | Executing it: a `NOWAIT` failure would turn into a success, and so into 1213. |
| `autocommit` | In the status of each request | In the settings: pools toggle it twice a transaction, and each change would be copied and signed. |

A failed replay restores the variables that the session had before it. A rollback keeps assignments, so stopping halfway would have lost the
`SET time_zone` of a later statement.

Two mistakes were found by reading. Asking whether a session can move, which the commit hook does, dropped the record of the committing
transaction. And a `SHOW` as first statement gives up its snapshot, which in a replay also gave up the row locks that had been kept.

Tests of read sets asserted 0 or 1213 on `COMMIT`, and replay would have made the first kind pass whatever was certified. They now commit
with `commitWithoutReplay`.

## Abort rates

`blipdb bench aborts`, 48 terminals on three nodes of one 32-core VM, 10 to 12 s a run. Other work kept its load average between 30 and 85,
so the rates of commits are only indicative. The last column has one more change, the row locks in the log; its runs alternated with those of `c513ed0`.

| Aborted attempts | `c513ed0` | Replay alone | Replay and cluster-wide locks |
|---|---|---|---|
| Sign-up | 1.29 / 1.26% | 0% | 0 / 0% |
| Popular row | 57.7 / 58.3% | 2.1% | 0 / 0% |
| TPC-C | 10.6 / 8.6 / 9.4% | 7.6% | 1.6 / 2.0 / 1.8% |
| of which new order | 17.8 / 14.6 / 16.6% | 13.2% | 0% |
| of which payment | 1.3 / 1.0 / 1.2% | 0.04% | 0 to 0.05% |
| of which delivery | 25 / 24 / 19% | 25% | 30 / 33 / 31% |

| Commits/s | `c513ed0` | Replay alone | Replay and cluster-wide locks |
|---|---|---|---|
| Sign-up | 2,371 / 2,922 | 2,820 | 2,320 / 2,471 |
| Popular row | 3,493 / 4,441 | 4,608 | 2,945 / 2,244 |
| TPC-C | 1,016 / 1,223 / 1,136 | 1,069 | 397 / 730 / 856 |

The guess was that replay would remove most TPC-C aborts. It removed a quarter: new orders on two nodes really were told the same order
number, which only a lock prevents.

**The target of 1% is missed.** What remains is delivery: it reads the oldest new order without a lock, so two deliveries of one warehouse are
told the same order, and one of them must fail. With `FOR UPDATE` on that query, one run aborted 0.01% at 1,020 commits/s. The benchmark keeps
the plain read, as the harder case. Update locks would prevent these aborts, but apparently do not engage at a few conflicts a second. A mismatch
identifies the statement that differed, so its plan could request them; that is untried, and would have to spare readers that never write the row.

## Cost of recording

The on-sale at 2,500 transactions/s on three nodes, one flight recording of one node for each variant. The figures are the samples with a frame of the
recorder, the digest or the inputs, which includes the allocation of ids.

| Variant | Share of the node's Java samples | Of its event loops | Of its allocation |
|---|---|---|---|
| One SHA-256 state and buffer per session (chosen) | 3.5% (87 of 2,503) | 5.8% | 1.3% |
| One state per thread, one buffer per statement (`263c975a`) | 3.5% (211 of 6,002) | 6.0% | 2.0% |

The guess was that the per-session state cost cache misses. Hashing itself is a third of the samples. Keeping short responses unhashed would
save that for direct connections only, since a router needs the digests.
