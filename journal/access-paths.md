# Access paths for plans that do not know their parameters

## Problem

Most of the 14 cases of `bench statements` that took more than twice MySQL's time had a bad plan
([query-execution.md](query-execution.md)). To learn how common that is, 46 further statements were written as ORMs and reports send
them, before any change. 24 of them exceeded 2x, by up to 268x. After those were fixed, a second set of 25 was written, and at least six
of them had bad plans. So a third set would find more.

## Choosing at execution

MySQL plans each execution with its literals and probes the indexes for them. Here a plan is shared, and planning takes about ten times
as long as a short query. Two other designs were considered and not built. Planning again for each execution of a costly statement needs
the parameters in the planner and a rule for when a statement is costly. Histograms need maintenance, and still need the parameters.

Instead, a plan holds one complete join for each promising first table and index (`StartChoice`). An execution counts the entries of
their ranges, always continuing with the one that is cheapest so far, and takes the first that ends (`RangeSizeChoice`). Counting a cached
entry takes 10 to 20 ns and fetching its row 2 to 5 µs, so the counts cost little beside the winner. They are exact, and are not certified.
A range of a subquery or derived table can decide for the enclosing plan in the same way (`DrivingRanges`).

## Gains

Ratios to MySQL 8.4 on 1,000,000 rows. Each is one run on a machine with a load average of 17 to 90, so only large changes mean
anything. Several mechanisms came in one commit, but each case below depends on the one that is named. In the first "before"
run, MySQL's tables had the collation `utf8mb3_general_ci` by mistake, which is the default of the conda-forge build.

| Mechanism | Case | Before | After |
|---|---|---|---|
| Counting competing ranges | narrow interval; skewed indexes; join narrow interval; OR of intervals | 68; 6.2; 15; 131 | 0.7; 0.2; 0.6; 0.7 |
| Ranges for `<>`, `NOT IN` and `NOT` | not equal; negated range | 109; 160 | 0.5; 1.1 |
| A constant operand of `OR` as a guard | optional parameter | 150 | 1.2 |
| Loose scan | distinct index; count distinct; group maximum | 238; 21; 27 | 1.3; 1.0; 6.4 |
| Reverse scans through the range cache | group maximum | 6.9 | 1.5 |
| Skip scan | skip scan; later index column | 41; 2.8 | 1.0; 0.3 |
| No row fetch for a text column that only selects the range | count range | 1.0 | 0.1 |
| Starting with a subquery | exists rare; exists parent; nested IN; correlated IN | 14; 204; 268; 295 | 0.6; 1.0; 1.0; 0.8 |
| Conditions inside a view's join, and no unused columns or order | view filtered; count of derived | 32; 2.9 | 0.6; 0.03 |
| Counting the build side before the estimated switch to a hash table | NOT EXISTS | 2.9 | 0.8 |
| NULL excluded from the sampled group size | join 7 outer | 36 | 1.2 |
| Fan-out bounded by the ratio of the tables' sizes | join 5 | 2.7 | 0.7 |
| First match only, under `DISTINCT` | distinct parents | 11 | 0.2 |

The unexplained 160 ms for counting a text index had been a table scan: the index did not cover its own column.

**Cost to short statements.** A plan with one useful range does not count. `oltp_read_only` on one 4-core VM, before and after e0a297c,
took 681, 517 and 526 µs of server CPU a transaction against 596, 775 and 648. In twelve further alternating runs of 4 s, the means were
565 and 599 µs, with ranges of 440 to 731 and 446 to 727. That cannot exclude a loss of several percent. A profile of 5,000 samples
has none in counting or planning, and 1.5% in computing ranges.

## Result

`bench statements` (132 cases) at f91d24d7, once on each of three 4-core VMs with under 1% of steal time. One node with
`memory = "8GiB"` and MySQL 8.4.2 with a 2 GB buffer pool and no binary log ran alternately. All answers were equal. The median ratio was
0.68 to 0.71 on 1,000,000 rows and 0.96 to 1.02 on 1,000. The small run followed the large one, so the JVM was warm, and the tables fit
in the range cache. These are all cases that exceeded 1.6 in any run:

| Rows | Case | Ratios |
|---|---|---|
| 1,000 | nested IN | at most 1.6, **2.07**, 1.87 |
| 1,000 | any of two indexes | at most 1.6, 1.82, 1.71 |
| 1,000 | OR without index | 1.57, 1.62, 1.64 |
| 1,000 | upsert values, load data, insert select | 1.61 to 1.62 on the first VM |
| 1,000,000 | OR without index | 1.93, 1.64, 1.33 |
| 1,000,000 | large rows update | 1.23, 1.55, 1.70 |
| 1,000,000 | large rows scan | 1.43, 1.68, 1.67 |
| 1,000,000 | exists | 1.61, 1.66, at most 1.6 |

The planner was changed with these cases in view. Two cases of the second set were removed because MySQL needs 4 and 22 s for them.

## What went wrong

- The scan that counts a group by repeating its first row took `COUNT(DISTINCT id)` for `COUNT(*)`, which it equals on real rows, and
  returned 1. 40 seeds of the differential test passed, because the grammar never counted a distinct primary key per group. Rereading the
  code found it, three minutes after it had been merged. The grammar now has that form.
- Conditions were records, so hashing one hashed the plans of its subqueries, once for each alternative. 25 nested subqueries did not
  finish planning. They are now compared by identity, and take 75 ms.
- `NOT IN` with 3,000 values became 3,001 ranges for each lookup of a join, so the planner scanned the table instead (455 ms). Each index
  is now also tried without its exclusions (42 ms).
- Greedy join ordering liked cross products with small tables, whose single step is cheap. A ten-table join did not finish in minutes.
- Statistics sampled the first eight values of an index, which in skewed data are the frequent ones: 40,000 rows a value instead of
  1,000. The geometric mean of both ends did not suffice for the five-table join. The bound by table sizes did.

## Still slower

Statements above 64 KiB are not cached, and binding dominates them: `NOT IN` with 30,000 values takes 35 ms (MySQL 14), and an `IN` list
of 10,000 pairs 220 ms (MySQL 49; 1,900 before such lists were hashed). Both were measured once, on the loaded machine.
