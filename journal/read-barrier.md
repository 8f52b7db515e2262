# A plain or a key-aware read barrier

## Problem

After its quorum round, a read waits until the node has applied everything up to the barrier, although those writesets
seldom touch its keys. Reads are 200,000 of the 230,000 requests per second at peak.

## Options

- **Plain.** Wait for the snapshot that contains the barrier's seqno.
- **Key-aware** (`22f816a`, removed by `ab5d848`). An autocommit query waits only until that seqno is certified, and reads the
  previous snapshot. It checks each key and range against the certification window, and restarts on a hit. A transaction of
  several statements cannot do this: a later hit could force a snapshot that contradicts its earlier reads, and a
  read-only transaction must never abort.

Three nodes and the load generator on one 8-core VM, the on-sale at 1,500 writes and 10,000 reads per second, alternating
runs. All runs passed verification.

| Barrier | Read p50, ms | Write p50, ms | Read p99, ms | Server CPU, s |
|---|---|---|---|---|
| Plain | 1.2 / 2.3 / 4.1 | 4.1 / 8.3 / 13.9 | 92 / 73 / 134 | 94 / 105 / 103 |
| Key-aware | 2.3 / 3.6 / 4.6 | 8.2 / 12.6 / 16.4 | 52 / 100 / 392 | 104 / 104 / 110 |

The machine became slower from run to run, which the writes show, since both variants treat them alike. The ratio of read
to write p50 removes that drift, and is 0.28 to 0.29 in all six runs. A gain of a few percent would not have been visible.

## Decision

Plain. The variant saves only the store's write of one batch, while the quorum round and the wait for the commit remain.
Every read path had to know about it, and one that forgot would serve stale data. Checking writesets that are received
but not yet committed could also save the wait for the commit. That needs a second index fed by the group, and was not built.
