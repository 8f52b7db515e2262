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
