# The speed of migrate copy

## Problem

The parallel copy was built because one dump of 400 GB would load for 7 to 22 hours. Nobody had compared the two.

## Measurement

MariaDB 10.11 on tmpfs held one table of 2,000,000 rows, with 930 characters of random text each and a secondary index on a random value; its dump has 2.0 GB. The target was a new cluster of one node with a 2 GiB heap for each run, behind a router.
Everything shared four cores of a busy machine. Copy and dump alternated, twice each.

| | Wall time, s | The client's CPU time, s | The node's, s |
|---|---|---|---|
| `migrate copy`, 4 threads | 34.3, 32.4 | 30, 30 | 99, 100 with the start and `verify` |
| `migrate verify` | 11.2, 12.2 | 19, 19 | |
| `mariadb < dump` | 87, 87 | 14 | 109 in the first run, with the start |

The copy is about 2.6 times as fast as the load, and needs no 21 s to write a dump. At its 60 MB/s, 400 GB would take two hours; that is an extrapolation from a store that fits in memory. The four cores were the limit, so more threads, more nodes and
zones that are milliseconds apart were not tried.

## The copy compares its result

Independent tests found values that the copy changed without a warning. Predicting each kind from the schema would miss the next one, so the copy now ends with the comparison of `verify`, against the snapshot that it still holds.
Comparing each batch with `RETURNING` was the alternative; it would not notice rows that the source never sent. The table above predates this change.

Times include the command's start, on four cores of a machine with a load average above 100, directly to one node:

| | 0.4.0, one run | With the comparison, two runs |
|---|---|---|
| Copy of 200,000 rows of 1 KB from MariaDB | 6.2 s | 11.0, 8.8 s |
| `verify` of them | 4.1 s | 4.6, 3.8 s |
| Copy of 50,000 small JSON documents from MySQL | 2.5 s | 5.1, 4.1 s |
| `verify` of them | 2.8 s | 3.2, 3.6 s |
