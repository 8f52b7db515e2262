# Comparison with Galera and Group Replication

## Four-core nodes

Commit `77c55a0` on an otherwise idle 32-vCPU AMD EPYC VM: five nodes with 4 cores each and 12 cores for the client. Three runs
of each system, alternating, each on a new cluster. Cells list runs in order. The runs are short (4 s of warm-up, 8 s measured).

The sections from "Method" onward are earlier measurements on five-core nodes with 7 client cores. There, a client
utilization of 85 to 86% meant that all six of the client's threads were saturated.

```sh
./blipdb compare --rounds 1 --warmup 4 --duration 8 --systems galera --workloads \
  onsale:256,lock_and_count,general_admission,oltp_point_select:32,oltp_read_write:128,oltp_write_only:96
./blipdb compare --rounds 1 --warmup 4 --duration 8 --systems blipdb --workloads \
  onsale:384,onsale:768,lock_and_count,general_admission,oltp_point_select:64,oltp_read_write:32,oltp_write_only:256
```

BlipDB's `onsale:384` is its JVM warm-up. Its 64 connections per node for `oltp_point_select` were a guess.
The other connection counts are those of the five-core runs, without a new sweep.

| Workload | System | Connections per node | Transactions/s | p99, ms | Aborts, % | Server CPU, µs per transaction | Busy client cores of 12 |
|---|---|--:|--:|--:|--:|--:|--:|
| `onsale` | BlipDB, warm-up | 384 | 16,120 / 19,096 / 16,761 | 127 / 86 / 110 | 0.8 / 0.7 / 0.8 | 1,081 / 932 / 1,067 | 6.0 / 6.3 / 6.2 |
| | BlipDB | 768 | 19,938 / 25,223 / 21,660 | 193 / 113 / 161 | 1.6 / 1.5 / 1.6 | 919 / 732 / 862 | 6.6 / 7.6 / 7.2 |
| | Galera | 256 | 2,484 / 3,814 / 3,655 | 195 / 114 / 124 | 0.3 / 0.3 / 0.4 | 5,449 / 4,277 / 4,388 | 2.1 / 2.4 / 2.3 |
| `oltp_write_only` | BlipDB | 256 | 39,287 / 40,008 / 37,448 | 60 / 59 / 62 | 0.4 / 0.4 / 0.4 | 383 / 385 / 406 | 10.2 / 10.4 / 10.8 |
| | Galera | 96 | 6,123 / 6,691 / 5,990 | 201 / 197 / 197 | 0.2 / 0.2 / 0.2 | 2,500 / 2,326 / 2,596 | 2.6 / 2.7 / 2.6 |
| `oltp_read_write` | BlipDB | 32 | 9,935 / 10,448 / 9,796 | 42 / 39 / 42 | 8.4 / 8.1 / 8.4 | 1,788 / 1,711 / 1,831 | 8.6 / 8.7 / 8.8 |
| | Galera | 128 | 3,246 / 3,771 / 3,614 | 282 / 258 / 249 | 0.2 / 0.3 / 0.2 | 4,779 / 4,342 / 4,514 | 4.5 / 4.7 / 4.7 |
| `oltp_point_select` | BlipDB | 64 | 261,888 / 264,219 / 245,795 | 3.0 / 2.7 / 3.0 | 0.0 / 0.0 / 0.0 | 59 / 59 / 63 | 9.8 / 9.8 / 9.9 |
| | Galera | 32 | 131,787 / 171,447 / 158,075 | 4.2 / 2.1 / 2.5 | 0.0 / 0.0 / 0.0 | 130 / 112 / 119 | 7.6 / 8.1 / 8.0 |
| `general_admission` | BlipDB | 32 | 21,389 / 22,509 / 21,597 | 12 / 11 / 11 | 0.0 / 0.0 / 0.0 | 376 / 323 / 353 | 7.2 / 7.3 / 7.4 |
| | Galera | 32 | 536 / 506 / 506 | 3,699 / 230 / 2,466 | 95.6 / 96.4 / 95.4 | 16,189 / 18,637 / 16,670 | 4.4 / 4.9 / 4.3 |
| `lock_and_count` | BlipDB | 32 | 451 / 488 / 404 | 384 / 355 / 450 | 0.4 / 0.4 / 0.5 | 6,498 / 5,332 / 6,579 | 0.6 / 0.5 / 0.5 |
| | Galera | 32 | 511 / 640 / 624 | 1,531 / 1,213 / 1,247 | 97.5 / 97.7 / 97.6 | 20,726 / 19,307 / 19,379 | 5.2 / 6.6 / 6.3 |

| Workload | Target | Ratio of medians | BlipDB's worst run over Galera's best | Verdict |
|---|---|--:|--:|---|
| `onsale` | 3x | 5.9x | 5.2x | Met, at a higher median p99 (161 against 124 ms) |
| `oltp_write_only` | 3x | 6.4x | 5.6x | Met |
| `oltp_read_write` | 2x | 2.7x | 2.6x | Met, with 8.4% aborts against 0.2% |
| `oltp_point_select` | 2x | 1.66x | 1.43x | **Missed**, at half the server CPU per read |
| `general_admission` | 20x | 43x | 40x | Met |
| `lock_and_count` | Galera's rate; under 2% aborts | 0.72x | 0.63x | **Rate missed**; aborts met (0.4%) |

Every on-sale and hot-event run of both systems passed verification, and no on-sale request failed.

The VM's CPUs waited for the host 222, 14 and 49 s in Galera's runs and 8, 1 and 17 s in BlipDB's, against 1,720 to 2,300 s
of CPU used per run. That favors BlipDB's ratios, and Galera's first run is probably too low. The verdicts are the same
against Galera's best runs.

## Method

An otherwise idle 32-vCPU AMD EPYC VM: five nodes with 5 cores each, 7 cores for the client, one shared disk. Three runs of
each system, alternating, each on a new cluster. Tables list runs in order; ratios are of medians. "Client" is the
utilization of the client's cores, sampled each second from `/proc/stat` (median run). Galera's settings are in `galera.cnf`.

The runs are short (4 s of warm-up, 8 s measured) and all data fits in memory, so they say nothing about sustained load.

The throughput and hot-event runs used commit `6f20ab2`, plus the `--warmup` and `NAME:COUNT` options of `compare`:

```sh
hot=general_admission,best_available,lock_and_count,chosen_seat,foreign_key
./blipdb compare --rounds 1 --warmup 4 --duration 8 --systems galera --workloads \
  onsale:256,onsale_fixed_rate,oltp_write_only:96,oltp_update_non_index:96,oltp_read_write:128,oltp_point_select:32,$hot
./blipdb compare --rounds 1 --warmup 4 --duration 8 --systems blipdb --workloads \
  onsale:384,onsale:768,onsale_fixed_rate,oltp_write_only:256,oltp_update_non_index:256,oltp_read_write:32,oltp_point_select:32,$hot
```

That commit precedes `576ca98` (cheaper flushes) and `bda2382` (compiler flags that cost about 5% CPU).
BlipDB's `onsale:384` warms up the JVMs; it gave 18,286, 19,364 and 18,303/s.

The VM's CPUs waited for the host 91, 111 and 27 s in Galera's runs and 38, 5 and 18 s in BlipDB's, against 3,250 to 3,970 s
of CPU used per run. Galera's best on-sale is its run with the least wait, so its median is probably too low.

### Connection counts

An earlier sweep of 32, 96 and 256 per node chose Galera's counts for `onsale` and the two write workloads. sysbench's Lua
compiler was still on then and penalized the higher counts. BlipDB's 256 for the two write workloads is a guess, not
the result of a sweep. For the other two workloads, the first round tried two counts and later rounds used the better one:

| Workload | Galera, 32 | Galera, 128 | BlipDB, 32 | BlipDB, 128 |
|---|--:|--:|--:|--:|
| `oltp_read_write` | 4,107 (p99 82 ms) | 4,132 | 7,805 | 4,435 (p99 601 ms, 27% aborts) |
| `oltp_point_select` | 185,825 | 137,834 | 186,024 | 167,920 |

## Throughput

| Workload | System | Connections per node | Transactions/s | p99, ms | Aborts, % | Server CPU, µs per transaction | Client |
|---|---|--:|--:|--:|--:|--:|--:|
| `onsale` | BlipDB | 768 | 23,114 / 23,439 / 22,878 | 137 / 137 / 128 | 1.6 / 1.7 / 1.6 | 872 / 870 / 901 | 86% |
| | Galera | 256 | 3,723 / 3,619 / 4,658 | 128 / 133 / 94 | 0.4 | 4,892 / 4,946 / 4,285 | 43% |
| `onsale_fixed_rate` | BlipDB | 32 | 1,997 | 6.0 / 5.9 / 5.6 | 0.0 | 3,848 / 4,345 / 3,934 | 22% |
| | Galera | 32 | 1,998 / 2,000 / 1,998 | 34.6 / 18.5 / 10.7 | 0.1 / 0.1 / 0.0 | 5,625 / 5,806 / 5,483 | 25% |
| `oltp_write_only` | BlipDB | 256 | 18,596 / 23,151 / 21,906 | 162 / 94 / 92 | 0.4 | 843 / 733 / 770 | 100% |
| | Galera | 96 | 6,341 / 6,750 / 6,851 | 183 / 187 / 174 | 0.2 / 0.1 / 0.2 | 2,738 / 2,708 / 2,668 | 45% |
| `oltp_update_non_index` | BlipDB | 256 | 86,458 / 98,926 / 85,392 | 27 / 22 / 27 | 0.0 | 189 / 151 / 181 | 86% |
| | Galera | 96 | 12,052 / 12,476 / 12,483 | 80 / 79 / 71 | 0.0 | 1,387 / 1,389 / 1,369 | 24% |
| `oltp_read_write` | BlipDB | 32 | 7,805 / 8,705 / 7,552 | 54 / 47 / 55 | 8.9 / 8.7 / 9.2 | 2,265 / 2,134 / 2,290 | 100% |
| | Galera | 128 | 4,132 / 4,296 / 4,539 | 219 / 219 / 204 | 0.2 | 4,524 / 4,486 / 4,285 | 75% |
| `oltp_point_select` | BlipDB | 32 | 186,024 / 216,519 / 187,830 | 1.9 / 1.3 / 1.6 | 0.0 | 79 / 65 / 73 | 100% |
| | Galera | 32 | 185,825 / 190,848 / 191,370 | 2.0 / 1.9 / 1.9 | 0.0 | 122 / 119 / 119 | 99% |

| Workload | Target | Result | Verdict |
|---|---|---|---|
| `onsale` | 3x | 6.2x; 5.0x against Galera's best run | Met |
| `onsale_fixed_rate` | Lower p99 | 5.9 against 18.5 ms | Met |
| `oltp_write_only` | 3x | 3.2x; BlipDB's worst run 2.8x | Met by the median; BlipDB is client-bound |
| `oltp_update_non_index` | 3x | 6.9x | Met |
| `oltp_read_write` | 2x | 1.8x, at half the CPU per transaction | **Missed**; BlipDB is client-bound |
| `oltp_point_select` | 2x | 0.98x, at 61% of the CPU per read | **Missed**; both are client-bound, and CPU per read suggests only 1.6x |

BlipDB aborts 9% of `oltp_read_write`. The likely cause is that SERIALIZABLE certifies each transaction's four 100-row
range reads, whereas Galera certifies only writes; no run at REPEATABLE READ confirmed it.
Every on-sale run of both systems passed verification with no failed request.

## One hot event

32 connections per node. Every sale of both systems passed verification. "Smallest share" is that of the node with the
fewest buyers served, in the worst run; 20% is even.

| Pattern | System | Buyers/s | p99, ms | Aborts, % | Smallest share | Client |
|---|---|--:|--:|--:|--:|--:|
| `general_admission` | BlipDB | 21,941 / 22,307 / 21,629 | 11 / 10 / 11 | 0.0 | 19.6% | 86% |
| | Galera | 610 / 595 / 570 | 1,906 / 626 / 3,256 | 94.7 / 96.1 / 96.2 | 0.0% | 56% |
| `best_available` | BlipDB | 15,602 / 16,037 / 15,879 | 18 / 17 / 16 | 0.0 | 19.5% | 85% |
| | Galera | 351 / 349 / 319 | 5,493 / 3,619 / 2,828 | 41.8 / 49.1 / 51.8 | 9.5% | 7% |
| `lock_and_count` | BlipDB | 427 / 442 / 401 | 573 / 437 / 472 | 0.8 / 3.6 / 2.4 | 19.8% | 5% |
| | Galera | 679 / 759 / 680 | 1,173 / 1,052 / 1,116 | 97.6 | 19.3% | 74% |
| `chosen_seat` | BlipDB | 61,032 / 59,204 / 59,489 | 4.2 / 4.5 / 4.3 | 0.0 | 19.4% | 85% |
| | Galera | 19,073 / 20,949 / 19,580 | 17 / 16 / 16 | 0.0 | 16.3% | 36% |
| `foreign_key` | BlipDB | 23,480 / 23,194 / 23,347 | 9.6 / 9.6 / 9.8 | 0.0 | 19.6% | 78% |
| | Galera | 11,776 / 11,737 / 11,259 | 25 / 23 / 23 | 0.0 | 19.2% | 48% |

| Pattern | Target | Result | Verdict |
|---|---|---|---|
| `general_admission` | 20x, and 10,000/s | 37x | Met |
| `best_available` | 10x; under 2% aborts | 45x; 0.0% | Met |
| `lock_and_count` | Galera's rate; under 2% aborts | 0.63x; 2.4% | **Both missed** |
| `chosen_seat` | One winner; no 1213 | 3.0x; 0.0% | Met |
| `foreign_key` | No conflicts | 2.0x; 0.0% | Met |

## One blip

Commit `bda2382` plus the same options. One node (for BlipDB, the sequencer) is isolated for 3 s at 2,000 write transactions/s.

```sh
./blipdb compare --rounds 1 --workloads blip --systems galera --warmup 8
./blipdb compare --rounds 1 --workloads blip --systems blipdb --warmup 20
```

| Figure | BlipDB | Galera |
|---|--:|--:|
| Blip p99, ms | 116 / 33 / 33 | 5,120 / 4,170 / 4,772 |
| p99 including the isolated node's clients, ms | 3,254 / 2,710 / 2,740 | 5,104 / 4,166 / 4,768 |
| Commit gap, ms | 101 / 118 / 140 | 4,709 / 4,192 / 4,625 |
| Recovery, ms | 335 / 216 / 273 | 1,659 / 1,169 / 1,624 |
| Rate, % | 99 / 100 / 100 | 1 / 1 / 1 |
| View changes, full copies | 0 | 0 |
| CPU wait for the host, s | not separable / 9 / 1 | 18 / 3 / 47 |

Five runs reported no failed request and no wrong answer. For BlipDB's first run, that line of output was not kept.

With the faster failure detection (`6c4db61`), the same commands gave a blip p99 of 18 / 17 / 39 ms against Galera's 4,268 / 4,497 /
4,440, and commit gaps of 58 / 60 / 50 ms. All six runs were verified. In the third pair the CPUs waited 236 and 112 s for the host.

## Group Replication

One run at the blip's commit: MySQL 8.4, multi-primary with fresh reads, otherwise untuned, and no sweep of connection counts.
The CPUs waited 136 s for the host (2,628 s used, BlipDB's first blip included), the most of any run.

```sh
./blipdb compare --rounds 1 --warmup 4 --duration 8 --systems group_replication --connections 96 --workloads \
  onsale,onsale_fixed_rate,oltp_write_only,oltp_update_non_index,oltp_read_write,oltp_point_select
```

| Workload | Transactions/s | p99, ms | Aborts, % | Server CPU, µs per transaction |
|---|--:|--:|--:|--:|
| `onsale` | 1,792 | 96 | 0.1 | 10,871 |
| `onsale_fixed_rate` | 1,694 of the 2,000 offered | 1,496 | 0.3 | 11,396 |
| `oltp_write_only` | 2,022 | 1,089 | 0.3 | 8,559 |
| `oltp_update_non_index` | 3,348 | 1,836 | 0.0 | 5,205 |
| `oltp_read_write` | 1,558 | 502 | 0.2 | 11,852 |
| `oltp_point_select` | 37,527 | 24 | 0.0 | 362 |

## Against the tag `baseline`

These runs include no alternating comparison with `baseline`. The nearest figures are `onsale` at 384 connections per node:
15,024 to 16,291/s at 1,361 to 1,441 µs in [baseline.md](baseline.md), and 18,286 to 19,364/s at 1,102 to 1,153 µs here.
They come from different VMs, with 20 s of warm-up there and 4 s here, so their ratio is not a measured gain.
