# Query planning and execution

## Problem

One executor has to serve 40,000 short reads a second per node and also reports. Two things differ from MySQL. Plans are cached by
statement shape, so they never see their parameters. And reads are certified, so a wide read causes aborts as well as delay.

## Design

Operators push rows through one flat frame. Plans then have no state, joins and correlated subqueries copy nothing, and a condition can
be pushed into a view with its operand expression unchanged. A pull-based executor was not built, so there is no comparison.

In process, on the memory store, best of 25 rounds of 30,000 executions of the on-sale's seat query:

| Query | Store alone | Cached plan | Planning |
|---|---|---|---|
| Point | 133 ns | 333 ns | |
| 20-row range, four columns | 507 ns | 2,445 ns | 29 µs |

The range misses the aim of 1 µs above the store. Decoding and boxing lead its profile, followed by the filter, which repeats the
conditions of the range. The filter stayed at first, because it makes a range that is too wide harmless. It is now omitted
where the range is exact, which `ExactRangeTest` checks.

## Beside MySQL 8.4

One node with RocksDB, one PyMySQL connection to each server, alternating, median of at least three. `orders` has 1,000 or 1,000,000
rows and `customers` a tenth of that. MySQL has a 1 GB buffer pool and default sort and temporary table sizes, which explains its slow
large groupings. The 32-core EPYC machine was shared (load 14 to 35), so ratios vary by up to 3x between runs. All answers were equal.
A ratio is BlipDB's time over MySQL's. The large table of the rows marked (*) was measured before the last changes below.

| Query | Small: MySQL, ms | Ratio | Large: MySQL, ms | Ratio | Ratio, second run |
|---|---|---|---|---|---|
| point | 0.34 | 1.3 | 0.18 | 1.1 |  |
| range 20 | 0.44 | 1.2 | 0.29 | 1.1 |  |
| IN 100 | 0.87 | 1.0 | 0.64 | 0.5 |  |
| count | 0.53 | 1.2 | 162.39 | 2.6 | 2.5 |
| filter scan | 0.87 | 1.4 | 292.75 | 3.8 | 2.3 |
| secondary 1% | 0.51 | 1.2 | 45.86 | 2.9 | 0.9 |
| secondary 90% | 0.76 | 1.5 | 207.76 | 5.6 | 2.7 |
| min max | 0.29 | 1.5 | 0.28 | 1.6 |  |
| top 10 | 0.69 | 1.2 | 232.96 | 2.8 | 1.5 |
| top 10 text | 0.69 | 1.2 | 310.90 | 1.4 | 1.8 |
| rare+order | 0.45 | 1.1 | 0.48 | 1.0 |  |
| common+order | 0.34 | 1.1 | 0.44 | 1.2 |  |
| sort text | 0.81 | 1.0 | 1053.98 | 0.8 |  |
| sort indexed | 0.70 | 1.0 | 613.18 | 1.5 |  |
| group few | 1.24 | 0.6 | 760.29 | 0.7 |  |
| group many (*) | 1.99 | 0.3 | 4862.28 | 0.4 |  |
| group index | 0.52 | 0.9 | 235.77 | 2.3 | 2.0 |
| distinct text (*) | 1.22 | 0.7 | 12275.25 | 0.2 |  |
| join point | 0.29 | 1.2 | 0.57 | 1.0 |  |
| join filtered | 0.42 | 0.9 | 150.46 | 2.4 | 1.2 |
| join all (*) | 2.97 | 0.4 | 4910.72 | 0.3 |  |
| join hash | 0.70 | 0.8 | 791.25 | 1.7 |  |
| anti join | 0.40 | 1.0 | 218.19 | 9.1 | 6.5 |
| exists | 0.64 | 0.9 | 409.28 | 2.5 | 2.6 |
| IN subquery | 0.28 | 1.2 | 47.99 | 2.1 | 1.9 |
| correlated | 2.70 | 0.4 | 246.13 | 1.2 |  |
| union (*) | 0.72 | 0.8 | 1650.08 | 0.8 |  |
| window (*) | 1.45 | 0.7 | 1641.11 | 1.3 |  |
| moving sum | 0.55 | 0.9 | 118.68 | 0.7 |  |
| recursive | 0.57 | 0.9 | 2.69 | 1.1 |  |

This table predates the write buffer and the range cache. The aim of 2x was met on small tables and missed on large scans and on joins
with 100,000 seeks. A bare RocksDB iterator takes 0.35 to 0.5 µs a row with key and value, more than MySQL's whole scan. Reading into
reused buffers gained nothing (0.32 to 0.45 µs).

## Large scans through the range cache

The misses remained with the range cache, because a scan loaded at most eight pages. RocksDB's iterator took 80% of `COUNT(*)`, and
`HashMap` insertion 44% of the anti join. The method is as above, on 1,000,000 rows, at a load of 5 to 31. "Before" is one or two runs.
"Cached" is two or three runs with `memory = "8GiB"`. "Cache full" is one run after a scan of another table has taken the spare capacity.

| Query | MySQL, ms | Ratio before | Cached | Cache full |
|---|---|---|---|---|
| count | 137 to 175 | 2.0 to 3.4 | 0.3 to 0.5 | 1.8 |
| filter scan | 213 to 315 | 2.2 to 3.1 | 0.6 to 0.8 | 2.1 |
| secondary 1% | 42 to 56 | 1.5 | 0.5 | 2.0 |
| secondary 90% | 217 to 338 | 2.1 to 2.7 | 0.7 to 1.2 | 2.5 |
| top 10 | 196 to 392 | 0.8 | 0.4 to 0.5 | 1.4 |
| group index | 143 to 232 | 1.8 to 2.6 | 0.5 to 0.8 | 1.4 |
| join filtered | 112 to 139 | 1.1 | 0.5 | 1.5 |
| join hash | 506 to 791 | | 0.4 | 1.1 |
| anti join | 129 to 214 | 7.2 | 0.4 to 0.5 | 0.7 |
| anti join, 200,000 outer rows | 383 to 431 | | 0.7 to 1.1 | 2.2 |
| exists | 324 to 453 | 2.3 to 2.9 | 0.9 | 2.7 |
| IN subquery | 32 to 47 | 1.9 | 0.6 to 0.8 | 3.3 |

- A scan on a worker thread loads pages while the cache is less than three quarters full. It does not evict, because the short reads
  need their pages more. Tables that do not fit therefore still miss the aim, in RocksDB's iterator and point reads.
- Join hash tables are arrays that are linked after the last row, and `COUNT(*)` parses no keys. These were measured only together with
  the first change: the anti join went from 7.2 to 2.0.
- A join by covering seeks, which now take 1.2 to 1.5 µs, switches to a hash table twice as late: the anti join went from 2.0 to 0.5.
  That only moves the worst case, a switch shortly before the input ends. The variant with 200,000 rows measures it.

The first execution after a restart, with a cold JIT compiler and cold caches, takes 0.9 to 1.0 s for count (0.8 s before) and 1.0 s for
the filter scan (as before). The on-sale at 1,000 writes/s is unchanged within the noise: in three alternating runs, the node used 64 to
75 s of CPU before and 66 to 70 s after, and the median read took 0.6 to 1.0 ms and 0.4 to 1.0 ms.

`COUNT(*)` over recently written index entries in a SERIALIZABLE transaction did not change measurably. It takes 0.8 ms for 3,000 entries
and 2.6 ms for 10,000 (MySQL: 2.5 and 6.6 ms). At 5,000 it takes 2.3 ms, probably because it exceeds the event loop's budget and runs again.

## Changes

| Change | Query | Ratio before | After |
|---|---|---|---|
| Sort an array of 64-bit key prefixes instead of comparing values | sort text, large | 3.3 | 1.5 |
| Sort when the offset is large, instead of fetching in index order | sort indexed, large | 7.0 | 2.0 |
| Do not ask the store for the empty value of an index entry | count, large | 3.5 | 1.8 to 2.6 |
| Switch to a hash table earlier, and abandon it if memory is scarce | exists, large | 7 s | 1.0 to 1.4 s |
| The same | anti join, large | 5.0 | 6.5 to 9.1 |
| Weight the event loop's budget, penalize full scans (measured together with a new storage cache) | worst small query | 7.0 | 1.5 |

## What went wrong

- Adding 1,000 rows to every estimate kept indexes preferred on small tables, but inflated join sizes and so caused scans. A fixed
  penalty on full scans replaced most of it.
- With the measured costs of a point read and a seek (10 and 18 scanned rows), a join began by scanning a ten-row table and conflicted
  with an unrelated deletion. `ReadSetTest` caught it. The planner uses lower costs on purpose.
- Each level of nested views asks for several plans of the next. A chain of 30 did not finish planning in six minutes. With at most 16
  memoized plans per derived table, its test takes 0.2 s.
- A pushed-down equality was assumed to fix its column's value, but only the enclosing query enforces it. Streamed grouping then split
  groups. The differential test found it.
- Buffered rows counted like stored rows against the event loop's budget, so a sort of 1,000 rows ran twice.

## MySQL as the reference

A run of 60,000 generated queries differed on 11. Each agreed once MySQL 8.4.2 got an equivalent form that its optimizer does not
rewrite. They involved `IN` or `NOT IN` over a derived table, a row comparison above an outer join, an integer key compared with a decimal
subquery, and `ALL` or `ANY` under two negations. The last reproduces on MySQL alone.

## Statements that nobody had tuned for

[access-paths.md](access-paths.md) has the later results.
`bench statements` had 64 cases. One node (`memory = "8GiB"`) and MySQL 8.4 (2 GB buffer pool, no binary log) ran alternately on a
machine with a load average of 30 to 85. All answers were equal. These cases exceeded 2x in either of two runs on 1,000,000 rows.
The causes are read from the planner and the store, not profiled.

| Case | Ratios | Likely cause |
|---|---|---|
| distinct index; count distinct; group maximum | 361, 369; 28, 28; 25, 28 | No loose index scan |
| not equal | 175, 122 | `<>` selects no range |
| narrow interval; skewed indexes | 120, 164; 7.1, 3.6 | A shared plan chooses its index without the parameters |
| join narrow interval; join 5; join 4 rare | 13, 15; 3.3, 2.7; 0.8, 8.3 | The same for the join order |
| OR of indexes | 41, 2.0 | The same for a union of indexes |
| exists rare; exists | 18, 12; 2.3, 1.8 | No semijoin |
| large rows scan; large rows update | 13, 13; 2.8, 3.5 | A row is read and written whole |
| create index | 5.1, 6.3 | One thread, and a commit per 1,000 rows |

On 1,000 rows, in one run on a cold JVM, 13 cases exceeded 2x, by up to 4.4x. `mysqldump`, a restore and a full range cache were not timed.

**Counting without decoding.** The planner omits a filter that the range enforces, and `COUNT(*)` and `OFFSET` then skip runs of
entries in a page or a write buffer. Counting 1,000,000 rows takes 13 to 26 ms, 0.08 to 0.16 of MySQL's time; the earlier
cached ratio was 0.3 to 0.5. An offset of 500,000 takes 15 to 17 ms. A count of 900,000 entries of a text index still took 160 to 211 ms,
which is unexplained. `ExactRangeTest` compares ranges with their conditions for the types that qualify.
