# Serving a binary log

## Problem

Nothing could feed a warehouse, and the only way back to Galera was a dump. Consumers speak MySQL's replication protocol, and expect
to continue by file position or GTID after their node dies. So every node must produce the same bytes, also after a restart or a
full copy. Writesets have no before-images, no results of guarded deltas, no time and no statement text. Apply is the serial stage that limits
the cluster.

## Options

The rejected options were not built, so they have no numbers.

| Question | Option | Verdict |
|---|---|---|
| Before-images | The origin adds them to the writeset | Rejected. It roughly doubles what the group sends and syncs, and a delta's input is unknown at the origin. |
| | Apply reads them | Rejected. It adds a read, which may miss the cache, for each row on the serial stage. |
| | Another thread reads the previous snapshot, overlaid with the commits since | Chosen. Apply queues the payload. The thread decodes it again and re-evaluates deltas, so the hook knows nothing of apply's structures. |
| Positions | Seqnos as GTIDs | Rejected. Lock entries and failed writesets leave gaps, so GTID sets would grow without a bound. |
| | Files that start at fixed seqnos | Rejected. After a full copy, a node of an idle cluster would serve nothing until the next boundary. |
| | The writer's position is part of the store's recovery point | Chosen. The recovery point is already encoded lazily on the drain thread, which now waits for the writer and its fsync. A restart truncates the files there and replay writes the same bytes again. A full copy starts a partial file at the donor's offset. |
| Time | Each node's clock | Rejected. Nodes would differ, and so would one node after its replay. |
| | A field in each writeset | Rejected. It costs every commit while the log is off. |
| | One node commits the second once a second | Chosen. After a loss of quorum, the first commits have the time from before it. |
| Schema changes | Statements derived from the difference of two catalogs | Rejected. It needs a generator for each dialect and for every `ALTER` action. |
| | The client's text, written by the transaction that publishes the change | Chosen. A pending change carries the text, so another node can publish it. A failed change logs nothing. |
| Order of rows | Statement order | Impossible: a writeset has only each key's final value. |
| | Deletions, updates, insertions, with foreign key checks off | Chosen. Two rows that exchange a unique value have no valid order as updates, so such a row is deleted and inserted. |
| Position of a snapshot | `SHOW BINARY LOG STATUS` answers for the open transaction | Rejected. A monitor without autocommit would see a frozen position. MariaDB's `Binlog_snapshot` variables do it instead. |

A restored cluster would reuse GTIDs for other transactions, and a log that was off has a gap. Both get a new UUID, which includes the
cluster id, and new file names. That alone still leaves a silent gap: a GTID consumer that has nothing of the new UUID would be sent
everything from its start. So transaction 1 stands for the earlier data and counts as purged.

A row that cannot be encoded would stop every node, and again at each replay. It ends the log with an error for its consumers instead. A failed write or sync stops
only its node.

## What the real programs taught

- `mariadb-binlog` refuses a server whose `VERSION()` starts with 8, MySQL included. It alone is told 5.7, by its connection attributes.
- A MariaDB replica stops at any statement whose session has collation 255, even `CREATE TABLE t (n INT)`. That is part of `binlog_dialect`.
- Debezium calls `GTID_SUBTRACT` only when it resumes, so the first run passed without it.
- Once, at a load average above 60, Debezium did not get its global read lock under the on-sale, and then failed for lack of `LOCK TABLES`. The probable cause is its
  10 s lock timeout; the test allows 50 s.
- Debezium 3.7 needs version 0.41 of the binlog library, which fails without zstd. The product keeps 0.40.2, and only the tests use 0.41.5.
- Galera's `wsrep_sst_method = skip` left the joiner waiting, so the test uses rsync, whose daemon cannot write as root.

## Measurements

Three nodes and a closed-loop on-sale with 200 connections each shared 12 cores, while the machine's other 20 were overloaded. `log_bin` was
switched every 12 s within one run, with no consumer. CPU is that of one node, for each write transaction of the cluster.

| Version | Off: txn/s (node µs) | On: txn/s (node µs) | Capture thread, µs |
|---|---|---|---|
| One thread, rounds of 5 ms | 4,464 (545), 4,816 (474), 5,705 (435) | 3,966 (663, with a profiler), 5,143 (485), 5,454 (485) | 51, 41, 41 |
| Read-ahead, rounds of 10 ms | 6,710 (388), 7,011 (361), 6,750 (391), 6,332 (377) | 5,704 (481), 6,429 (427), 6,753 (412) | 32, 28, 29 |
| The same, with the log on during the warm-up | 6,716 (398), 6,765 (387), 7,326 (347) | 6,670 (401), 6,327 (422), 6,621 (406) | 23, 27, 26 |

The log takes 1,620 bytes a transaction. Of the thread's samples, 36% read previous values and 25% encoded rows. At 41 µs one thread ends
near 24,000 transactions a second, and far earlier if its reads miss the cache; a full backlog then holds apply back. So groups of 128 commits are
decoded and read by eight threads. The first "on" phase of the first two runs includes the compilation of the writer, and the machine's load
differed between the runs. On average the last run lost 5.7% of its throughput and used 8.6% more CPU; the second lost 6.0% and used 16% more.

Those rates seldom fill a group, so a node was paused for 4 s, three times, on the overloaded cores. While it caught up, the capture thread took 22 to 23 µs a
transaction and the readers 29 to 31 µs. That puts the limit near 45,000 a second, by calculation. Data beyond the cache and separate machines were not measured.
After 176,000 transactions, with one node paused and one killed, the three copies were identical.

`GaleraMigrationTest` stopped writes for 1.3 s on the way in and 4.2 s on the way back, at 300 transactions a second and a load average of 70;
at a load average of 30 it took 0.9 s and 0.2 s.

## The heap of a backlog

A round took the whole backlog and stopped counting it, so the apply thread queued a second one. The round also retained about 200 bytes for each written key, and its row images. The limit was therefore exceeded
at least twofold, which `ChangeCaptureTest` shows. A round cannot end without a snapshot at that commit, so the apply thread now queues one after each 64th of the limit. Charging each commit its worst case instead would have
left a backlog of 0.2 s at peak load.

## Reading while encoding

In steady state the capture took 16 µs a transaction on one node, of which 6.4 were serial. In a catch-up it alternated with its readers in groups of 128, and a node applied 240,000 transactions in 6.2 and 7.7 s,
against 3.1 and 3.5 s with the log off. The readers now run ahead within a round, and stop at each change of the catalog.

**Its gain is not shown.** On the same four cores, shared with the two donors, it took 7.5 and 6.8 s; CPU time binds there. With eight cores each and about 25,000 transactions a second, a node was current within 3.5, 3.8 and 8.0 s
of the end of an 8 s pause. Those are upper bounds: the poll read the lagging node first and so overstated its lag, which also spoiled the comparison with the earlier build.
