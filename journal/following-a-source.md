# Following a source's binary log

## Problem

A dump with the writers stopped was the only way in: about 7 hours for 400 GB, extrapolated from 391 MB. A follower must apply each
source transaction once, although the node that applies can crash, pause or be cut off at any moment.

## Options

The rejected options were not built, so they have no numbers.

| Question | Option | Verdict |
|---|---|---|
| Who applies | The sequencer | Rejected. A handover takes 100 ms and is frequent in blips, while a new connection to the source is slow. It would still need a fence. |
| | The holder of a token in a replicated record, which each of its commits certifies | Chosen. Timers only decide when to take over. `STOP REPLICA` is the same fence. |
| Rows | Generated SQL | Rejected. It pays a statement per row, and needs literals that survive every type and character set. |
| | `TableWriter`, with up to 512 KiB of log in one transaction | Chosen. Indexes, cascades, online changes and counters work as for any write. A batch that fails is halved until one transaction remains. |
| DDL | Advance the position in the statement's first catalog transaction | Rejected. An online change can fail later, and would be lost silently. |
| | Repeat it after a crash and ignore "already exists" | Rejected. A repeated swap of two tables succeeds and is wrong. |
| | Store a fingerprint of its tables in that transaction | Chosen. A successor waits for the pending change, and repeats the statement only if the tables are as before. |
| Queue | A relay log | Rejected. The source's log is durable, and a successor could not read another node's relay log. |

## The library

Debezium's `mysql-binlog-connector-java` does the connection, authentication and framing. Its source showed defaults that would corrupt a replica, so these are replaced:

- It skips an event that it cannot decode, and swallows a listener's exceptions. The reader ignores everything after the first failure.
- It drops the flags of row events, which hold `foreign_key_checks`, and the session settings of statements.
- It loses the sign of `TIME`, turns zero dates into NULL and the year 0 into 1900, and uses the Julian calendar before 1582.
- It reconnects in the middle of a transaction.

## Wrong guesses

- Heartbeats first advanced the position. One that is sent during a slow rotation may carry the old file's offset, which would be
  stored with the new file's name. This came from review, not from a failure.
- Any catalog transaction of a statement first counted as its start. `CREATE VIEW` has an earlier one that only reads, so a stop between
  the two lost the view. The test that stops the replica within a backlog of definitions found it; only a transaction with changes counts now.
- Account statements were expected to just work. MySQL logs `caching_sha2_password` hashes, which BlipDB cannot import.

## Measurements

One machine with 32 cores and a load average of 170 from other work; three nodes with 1 GiB of heap. Checksums were equal in every run.

| Case | Result |
|---|---|
| Backlog of 300,000 MariaDB transactions (a skewed `UPDATE` and an `INSERT` with one secondary index), from `START REPLICA` to the last position | 22,700, 18,300 and 25,700 a second |
| The steps of `docs/migrating-from-galera.md`: three Galera nodes, six writers at about 1,000 transactions a second, an `ALTER TABLE` on another node | 0.09 s from stopping the writers to `read_only = OFF` |

One applier thread is close to the target of 20,000 a second even there, so parallel apply was not built.

## The password, TLS and memory

The first version kept the password in clear in the replicated record, so it was in the log, the store, backups and archives. It trusted any
certificate, and limited a transaction only by its size in the log, at 1/64 of the heap.

| Question | Option | Verdict |
|---|---|---|
| The key | Derive it from `root-password` | Rejected. That may be weak, so a backup would permit guessing both passwords. |
| | Derive it from `node.key` | Rejected. It differs between members, and is rotated. |
| | A random file beside each configuration | Chosen. It is read at each use, so an upgraded cluster adds it without a restart. Losing it costs one statement. |
| A change of host | Keep the password, as MySQL does | Rejected. The library answers `mysql_clear_password`, so `SUPER` could have it sent anywhere. |
| The TLS default | Verify if TLS is offered | Rejected. Whoever can present a wrong certificate can also withhold the offer. |
| The host name | The library's `VERIFY_IDENTITY` | Rejected. It checks the name of the socket's address, which for an IP address comes from reverse DNS. The handshake checks `SOURCE_HOST` instead. |
| Memory | Check each event's header | Rejected. The library copies an event above 16 MiB into the heap before it shows the header, and a row of 1 byte in the log takes about 100 when decoded. |
| | Charge each read of the socket and each decoded row to a pool | Chosen. With a heap of 320 MiB, an event of 170 MB and a million NULL rows both stop replication with error 1197. |

With that accounting, three backlogs of 200,000 transactions of the kind above were applied at 27,400, 23,600 and 24,100 a second, without TLS and
with equal checksums, on 20 cores at a load average of about 75. The earlier version was not run beside it.
