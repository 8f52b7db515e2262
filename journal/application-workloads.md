# The on-sale as an application writes it

## Problem

The event loops' profile under `blipdb bench` is [flat](event-loop-cache-misses.md), but only that client's SQL had been tuned. A second
on-sale, which is not in the repository, uses Connector/J and HikariCP with their defaults (TLS, text statements, autocommit toggling),
UUID and composite keys, foreign keys, JSON, joins, 200-row seat maps and one query with a trace comment. A *visit* is 38 statements.
MariaDB Connector/J, PyMySQL and mysql2 ran shorter checks for plan cache misses and worker tasks.

Five nodes shared 4 cores of a VM, and the client had 4 more and 32 connections to one node. The VM's speed drifts by up to a factor of two.

| Build, alternating | Visits/s | Event loops and workers, µs a visit | Worker tasks a visit |
|---|---|---|--:|
| `c761dfd` | 447 / 530 / 480 | 3,293 / 2,754 / 3,095 | 1.1 |
| `62dc77c`, which has planner and protocol changes too | 768 / 638 / 538 | 1,796 / 2,081 / 2,459 | 0.1 |

## Statements without a shared plan

Parsing and planning took 14% of the SQL threads, and each query that is planned moves to a worker. These forms gave every request a
shape of its own, and no longer do:

- A comment with a trace id before or after the statement.
- A value in `CAST(... AS JSON)`, `FROM_UNIXTIME(...)` and similar conversions.
- `INSERT ... SELECT` with values in the select list, and a subquery with an alias in a select list.
- `SELECT EXISTS(...)`, whose column is named after its text: 1,215 µs of CPU before and 86 after (single runs, busy machine).
- `ORDER BY FIELD(id, ...)`: 1,749 and 115 µs.

A driver that prepares each execution spent 6% in the parser, so syntax trees are cached too.

Still planned each time: a statement that reads a user variable, and other varying literals in a select list. A multi-row `INSERT` has
one shape for each combination of `NULL`s and decimal precisions.

## Single changes

A switch in an experimental build changed every 2 s within one run. Drift exceeds these differences, so the last column
divides by the CPU time of the group thread, which the changes do not affect.

| Change, by itself | Event loops, µs a visit | Relative to the group thread |
|---|---|---|
| None | 2,142 / 2,429 / 2,344 / 2,110 | 5.4 to 5.6 |
| Encrypt a response into a buffer of the loop, and send it directly | 2,035 / 1,991 / 1,918 / 1,859 | 5.1 to 5.4 |
| Short reverse scans from cached pages (`26b2c79`, since generalized) | 2,164 / 2,198 / 1,847 / 1,653 | 5.0 to 5.4 |

The guess was that client TLS used the JDK's engine. It already used BoringSSL and one record a response. Encryption and decryption were 8%
of the SQL threads, so only the pipeline could be saved. [The barrier's changes](read-barrier.md) have their own entry.

## 10,000 busy connections

One poll of a loop served all its 3,300 connections, which took 160 ms. A transaction of six statements was therefore open for a second,
and there were 12 retries per 100 commits instead of 0.4. [The earlier profile](request-path.md) showed no hot spot, because a retry is ordinary work.

`RequestQueue` now starts a limited number of requests per poll, and the statements of open transactions bypass it. The runs below
use `blipdb bench --closed-loop` and a single node on 4 cores. The limit changed within one run; figures are medians of 8 and of 4 samples.

| Starts per poll | Transactions/s, 384 connections | 10,000 connections | Write p50 at 10,000, ms | Read p50, ms |
|---|--:|--:|--:|--:|
| Unlimited | 6,195 | 4,637 | 1,093 | 158 |
| 32 | 5,346 | 4,686 | 706 | 194 |
| 128 (chosen) | 6,178 | 5,646 | 279 | 219 |

| Separate runs | Share of the adjacent run with 384 connections |
|---|---|
| Before, 10,000 | 64 / 79 / 78% |
| After, 10,000, while the VM's speed doubled | 77 / 132 / 72% |
| After, 10,000 | 77 / 95 / 84 / 90% |
| After, 2,000, a fifth of 10,000 | 88 / 94 / 93 / 101% |

With all 10,000 on one node the target of 90% is still missed in half of the runs. There remain 5 retries per 100 commits, and reads wait longer.

## Allocation

A single node allocates 88 KB for an on-sale transaction with its reads, 65 KB of it on the event loops. The largest site, the copy of
a request's payload, is 3% of the loops' share, and the largest ten are 23%. Nothing was changed, since no one of them would be measurable.
