# What fixes cost the on-sale

## Release 0.3.0

[Performance](../docs/performance.md) has the latest figures and their method. These are the earlier measurements, each of three alternating runs.

| | 56a8900f | 947b8e43 | 56a8900f, busy host | 40e730a9, busy host |
|---|--:|--:|--:|--:|
| Write transactions a second | 15,331; 19,417; 20,919 | 14,540; 17,355; 16,964 | 8,083; 4,439; 11,478 | 8,005; 4,593; 13,831 |
| Median write latency, ms | 22.5; 18.6; 17.4 | 36.9; 30.6; 31.3 | 43.5; 77.1; 30.0 | 71.6; 122.0; 40.8 |
| Write p99, ms | 51.9; 42.6; 38.7 | 67.2; 57.3; 58.1 | 121.2; 214.1; 68.7 | 138.0; 234.5; 77.1 |

The later commit also locks foreign key parents, index entries and cold counters. Its host varied too much to show what that costs in throughput.

With reservations for hot counters, e58ce5df reached 10,914; 15,037; 15,799 write transactions a second against 14,687; 17,361; 20,049, with a p99 of 93.8; 67.3; 62.5 ms against 53.0; 46.4; 39.5.
The worst blip p99 of 239d87cc was 90; 77; 66 ms against 68; 41; 31.

## Release 0.5.0

Five nodes of two cores behind three routers, on loopback, in a closed loop of 4,500 connections with every answer checked. Three alternating runs of 20 s, after 40 s of warm-up, on one 32-core machine.

| | 5dee1c59 | c48e4619 |
|---|--:|--:|
| Write transactions a second | 12,743; 15,347; 16,269 | 15,614; 14,779; 18,025 |
| The nodes' CPU time for each, with its reads, µs | 761; 633; 598 | 621; 658; 539 |

The medians differ by 2%, and each commit's range is over 20%, so a small cost would not show. Blips, latency, delayed links and stored procedures were not measured, nor were the later fixes of calls and reservations.
On three starved cores, calls had 3 to 43% less throughput than on 0.4.0 in five pairs of runs.

`scripts/measure-event-loop` then ran the release beside later commits, at the same time. The figures are a saturated loop's user time for a routed transaction with its reads, in µs.

| | 5dee1c59 | Later |
|---|--:|--:|
| 27454346, six intervals without a profiler | 179, 167, 181, 146, 140, 159 | 191, 167, 191, 146, 142, 162 |
| With [a monitor for each transaction](blocked-event-loops.md), the last six intervals | 198, 203, 194, 220, 195, 192 | 191, 201, 191, 210, 202, 185 |

So the fixes cost the loops about 3%, and the second row is 2% below the release, which is within the noise. The profiles showed no budget, interruption check, parent lock or audit hook among the methods that grew by 0.7% of the loop or more.

The first method again, after the speed changes and the fixes of locks, leases and disk space. The host withheld less CPU time in each later run, so the medians' difference of 18% is no measured gain.

| | 5dee1c59 | beda7dbe |
|---|--:|--:|
| Write transactions a second | 9,671; 12,867; 17,011 | 11,627; 15,244; 18,182 |
| The nodes' CPU time for each, µs | 961; 746; 568 | 815; 637; 536 |
| The worst client's write p99, ms | 470; 298; 246 | 370; 276; 225 |

The last pair, on the quietest host, differs by 7%. Stored procedures and hot rows were not measured, nor were the later changes of chains and reservations.
