# Scans of large rows

## Problem

InnoDB stores long values apart from their rows. BlipDB stores a row as one value, and rows above 8 KiB bypassed the range cache. A filter
on a small JSON column of 5,000 rows of 16 KB took 13 times as long as on MySQL, and an update of a tenth of them 3 to 5 times.

## Options

Storing long values under their own keys would also keep them out of writesets. It changes the row format, and every write path would have
to maintain those keys, so it was not built. A scan instead asks for the first 512 bytes of a large value, and for the rest only if a
column that it uses lies there. That gains nothing if a large column precedes the needed ones.

| Step, cumulative; two runs each on a loaded machine | Scan, times MySQL | Update |
|---|---|---|
| Before (one run) | 11.6 | 3.6 |
| Copy only a prefix out of RocksDB's iterator | 11.6, 8.7 | 5.3, 3.9 |
| Keep prefixes in the range cache | 3.8, 3.5 | 2.5, 2.1 |

The guess that copying was the cost was wrong. Each such row is a block of its own, and moving the iterator to the next block took half of
the time. Of what then remained, 45% was a first execution on the event loop, which was discarded, and much of the rest was streams in
JSON functions. Both are gone.

## Result

One quiet 4-core VM, with MySQL 8.4 on the same machine. "Cold" is the first half second of the statement after a restart.

| Times MySQL | Scan | Update |
|---|---|---|
| `c761dfd`, cold, three runs | 12.7, 25.3, 29.3 | 5.4, 6.4, 5.2 |
| `8d32e9f5`, cold, alternating with those | 4.8, 3.2, 2.8 | 2.4, 3.0, 2.6 |
| `5b00baf8`, cold | 3.3 | 2.3 |
| `5b00baf8`, the next five runs | 1.56 to 1.67 | 1.78 to 1.99 |

The update executes in 20 ms against MySQL's 26. Its commit takes 33 ms against 1, because the writeset holds 8 MB of whole rows.
