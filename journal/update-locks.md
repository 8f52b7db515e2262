# Other ways to write a hot sale

## Problem

The five patterns of `bench hot-event` were fast, but applications write them in other ways. A temporary JDBC client ran 30 variants on
another schema, with five nodes and 40 connections on a busy 32-core machine. Each figure is one run of 2 or 3 s, so only
factors count. Every run sold exactly what it acknowledged.

| Variant | Before: per second, aborts | After | Change |
|---|--:|--:|---|
| `sold + n <= capacity`, CHECK, UNSIGNED, `updated_at`, autocommit | 7,500 to 10,000, 0% | | None |
| Amount as a string; `COALESCE`; `GREATEST`; `LIMIT 1` | 410 to 600, 0% | As the plain form | More delta forms |
| Guarded counter at REPEATABLE READ or READ COMMITTED, prepared | The row lock's rate | 5,500 to 6,800, 0% | Deltas on hot counters |
| Read the counter, then update or lock it | 240 to 340, 97% | 220 to 350, 0% | Update locks |
| Optimistic locking on a version column | 37, 97% | 410, 0% | Update locks |
| Count and insert, without a lock or after an increment | 400, 96% | 400, 0% | Update locks |
| `UPDATE ... LIMIT n`; `FOR UPDATE` without `SKIP LOCKED` | 470 to 760, 80% | 490 to 560, 0% | Update locks |
| Read the counter after the decrement; upsert a counter | 540 to 560, 0% | | None: one sale per commit round |
| Insert under a unique key in a transaction, 50 buyers a seat | 14,000, 19% | 18,500, 7% | A deadlock on AUTO_INCREMENT ids |
| Chosen seat in a transaction | 16,000, 7% | | None |
| The same after a plain read; several seats in random order | 34%; 20% | | None |

## Decisions

- **Lock at the read only if readers write what they read.** Locking every read of a contended key is simpler. But one price change fails all
  buyers who read the event row, and they would then queue for ever, since their waits keep the key contended.
- **An update lock exists only at the sequencer.** The first version also took the local lock, which never expires. A session that read the
  row and never committed would have blocked its node's writers. A cluster of one node therefore has no update locks.
- **Below SERIALIZABLE, a delta certifies its transaction's reads.** That keeps "increment as a mutex, then count" correct, which had ruled
  deltas out there ([guarded-deltas.md](guarded-deltas.md)). It can add conflicts, so only hot counters take deltas.
- **Chosen seats keep their aborts.** A seat is contended for one commit round, and a loser's retry sees it sold. Queueing its 50 buyers at the
  sequencer would cost 50 serial round trips; that was not built.
- **The deadlock:** an INSERT that waited for a unique key returned its generated id while it still held that row's lock. The next INSERT got the id.

## SKIP LOCKED with many connections

Each read passes over all locked rows, and the lock server examines them again. With 1,000 buyers that apparently delays it beyond the
leases, and the nodes then pick the same seats. `ReservationPermits` bounds the rows that one node's reads pass over at a time.
One 8-core VM, one to three seats a buyer, one cluster for each row:

| Version | 160 connections | 1,000 connections | Aborts at 1,000 |
|---|--:|--:|--:|
| Before | 1,593 / 2,077 | 640 / 523 | 47 / 67% |
| With permits | 2,668 / 2,795 | 1,151 / 1,239 | 0 / 0% |

The rate still falls with the number of connections.
