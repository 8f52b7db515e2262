# Comparison with Galera and Group Replication

The first six sections use 32-vCPU AMD EPYC VMs that run nothing else: five nodes with 4 cores each and 12 cores for the client.
Each comparison is three alternating runs of each side on one VM, each run on a new cluster. Cells list runs in order.
"vCPU wait" is the time for which the VM's CPUs waited for the host. Throughput runs measure only 8 s, and all data fits in memory.

The sections from "Method" onward are earlier measurements on five-core nodes with 7 client cores. There, a client
utilization of 85 to 86% meant that all six of the client's threads were saturated.

## Release 0.4.0

Each system ran on a new cluster, in turns, three times. BlipDB's two routers share the client's 12 cores. "Steal" is the CPU time that the host withheld in a run of 110 to 160 s.
All three systems flush at commit and give fresh reads. BlipDB is `SERIALIZABLE` with TLS between peers; the others are `REPEATABLE READ` without it. Every run passed verification.
Group Replication answers some conflicts with error 1180, which the client counts as failed: 0 to 4 in a load, also without faults. No other request failed.

```sh
o='--rounds 1 --round-trip 2 --warmup 3 --duration 8 --rate 700 --blips NODE_ISOLATION=3,PAUSE=8' w=onsale:1024 p=onsale_procedures
./blipdb compare $o --systems galera --workloads onsale:32,onsale:256,blip
./blipdb compare $o --systems blipdb --workloads $w,$w,$w,onsale:32,$p:1024,$p:1024,$p:32,blip    # on loopback, one $p:1024
./blipdb compare $o --systems group_replication --workloads onsale:32,onsale:128,blip
./blipdb compare $o --systems blipdb --routers 2 --workloads $w,$w,$w,onsale:32,blip
```

The last occurrence of a workload counts. BlipDB's JVMs were then 35 s old and still gaining, so its saturated rate understates warm nodes.
**Before `32f8d1e8`, `onsale:32` opened 24 connections a node**, for every system and also in earlier entries, since the client's 12 threads dropped the remainder.

### Tuning the peers

One run of 4 s each at 2 ms. The hosts' steal differs too much to attribute the differences to the settings with confidence.

| Settings | 24 connections | 120 or 252 | 384 or 504 | Steal, s |
|---|--:|--:|--:|--:|
| Group Replication as before | 1,195 | 1,295 | 1,241 | 182 |
| **64 appliers, minimal row images, no instruments, no log writer threads** | 1,360 | 1,900 | 1,920 | 3 |
| The same with 16 appliers and `poll_spin_loops = 10000` | 1,130 | 1,422 | 1,084 | 34 |
| Galera with send windows of 4 and 2 | 2,245 | 3,550 | 3,325 | 36 |
| **With 512** | 3,094 | 3,646 | 3,453 | 2 |

### Throughput

Transactions a second, with the median write p99 in ms. Saturation is 1,020 connections a node for BlipDB, 252 for Galera and 120 for Group Replication.

| | System | 24 connections a node | Saturated | Steal, s |
|---|---|--:|--:|--:|
| Loopback, `3aa259ff` | BlipDB | 7,037 / 8,166 / 7,150 (17) | 15,987 / 19,066 / 16,564 (275) | 92 / 3 / 57 |
| | Through routers | 6,179 / 5,951 / 3,742 (28) | 18,499 / 17,814 / 8,955 (314) | 4 / 4 / 279 |
| | As procedures | 9,259 / 12,565 / 10,920 (8) | 19,171 / 28,417 / 21,829 (151) | 92 / 3 / 57 |
| | Galera | 3,012 / 3,210 / 3,083 (20) | 3,547 / 3,577 / 3,437 (137) | 3 / 6 / 21 |
| | Group Replication | 1,311 / 1,341 / 1,573 (39) | 1,573 / 1,874 / 1,869 (173) | 46 / 39 / 8 |
| 2 ms, `fbc62c17` | BlipDB | 1,860 / 2,679 / 2,856 (58) | 12,561 / 16,189 / 18,225 (285) | 370 / 127 / 5 |
| | Through routers | 2,349 / 2,510 / 2,597 (41) | 14,869 / 13,416 / 16,941 (419) | 68 / 118 / 2 |
| | As procedures | 3,102 / 3,287 / 3,342 (15) | 19,341 / 25,471 / 26,710 (99) | 370 / 127 / 5 |
| | Galera | 2,273 / 3,092 / 2,890 (19) | 3,160 / 3,818 / 3,743 (124) | 121 / 7 / 3 |
| | Group Replication | 579 / 941 / 1,188 (62) | 1,561 / 1,464 / 1,874 (194) | 218 / 109 / 13 |

| 2 ms and 32 connections a node, `350ef080` | Transactions a second | Steal in 77 s |
|---|--:|--:|
| BlipDB | 3,310 / 1,342 / 3,325 (37) | 108 / 176 / 134 |
| As procedures | 4,803 / 3,376 / 5,212 (21) | 108 / 176 / 134 |
| Galera | 2,460 / 3,164 / 2,382 (31) | 29 / 4 / 52 |

**Twice Galera's rate at 2 ms with 32 connections is missed**: 1.35 times its median, and 1.05 times its quiet run. Latency binds there, since the nodes use 11 or 12 of their 20 cores.
Saturated, procedures reach the target of 1.5 times the interactive rate at 2 ms (1.54 / 1.57 / 1.47), and **miss it on loopback** (1.20 / 1.49 / 1.32). They ran later in the same JVMs, which favors them.

### Blips

The same clusters at 700 writes a second, which Group Replication holds. Cells are the blip p99 in ms. The peers' unaffected nodes kept 0 to 3% of their rate, and their p99 is within 2% of that of all clients.
`docs/blip.svg` shows the second round on loopback.

| | Clients | 3 s isolation | 8 s pause |
|---|---|--:|--:|
| Loopback | BlipDB through routers, all | 17 / 15 / 17 | 15 / 14 / 18 |
| | Direct, unaffected nodes | 17 / 12 / 15 | 14 / 12 / 11 |
| | Direct, all | 2,544 / 2,556 / 2,525 | 7,692 / 7,602 / 7,594 |
| | Galera, all | 4,526 / 4,784 / 4,489 | 8,765 / 7,954 / 8,716 |
| | Group Replication, all | 3,090 / 3,111 / 3,097 | 8,237 / 8,577 / 8,905 |
| 2 ms | BlipDB through routers, all | 32 / 32 / 30 | 43 / 29 / 29 |
| | Direct, unaffected nodes | 34 / 28 / 28 | 79 / 29 / 26 |
| | Direct, all | 2,550 / 2,580 / 2,673 | 7,684 / 7,639 / 7,700 |
| | Galera, all | 5,349 / 4,874 / 4,094 | 11,354 / 8,692 / 7,959 |
| | Group Replication, all | 3,103 / 3,166 / 3,174 | 8,016 / 8,774 / 8,798 |

In one run of `350ef080` through routers at 2 ms and 9,000 a second, 59% of that cluster's capacity, the blip p99 was **337** for an 8 s pause of the sequencer. For 3 s it was 245, 166 and 134 with its node,
zone and host isolated, 172 with a one-way cut, and 85 while it flapped.

### Calls that lock one row

`bench hot-event --patterns LOCKING_CALL` for 3 s at `04ee00ff`, on five nodes 1 ms apart, in turns with one MySQL 8.4 on four cores. Steal was 6 s. The target of four times MySQL is met against its defaults only.

| Connections | BlipDB | MySQL | Without a binary log |
|--:|--:|--:|--:|
| 160 | 5,485 / 6,468 / 6,749 | 497 / 668 / 772 | 873 / 1,922 / 1,798 |
| 50 | 2,883 / 3,211 / 3,345 | 532 / 763 / 729 | 1,864 / 2,051 / 1,861 |

### Against 0.3.0 on two cores a node

Three routers, 4,500 connections, 30 s of warm-up and 15 s measured. **No gain shows**: the only quiet pair is equal. The new release was still compiling, on 1.6 of its 10 cores, so warm nodes may differ.

| | `6f7dd3b3` | `ec15acb1` |
|---|--:|--:|
| Transactions a second | 4,355 / 11,348 / 13,453 | 7,560 / 8,141 / 13,485 |
| The nodes' CPU time for each, µs | 1,745 / 781 / 673 | 1,203 / 1,122 / 721 |
| Of that, the optimizing compiler | 215 / 48 / 17 | 204 / 201 / 121 |
| Steal, s | 724 / 256 / 5 | 431 / 372 / 1 |

## Against Galera at `1c985c83`

```sh
hot=general_admission,best_available,lock_and_count,chosen_seat,foreign_key
./blipdb compare --rounds 1 --warmup 4 --duration 8 --systems galera --workloads \
  onsale:256,onsale_fixed_rate,$hot,oltp_write_only:96,oltp_update_non_index:96,oltp_read_write:128,oltp_point_select:32,oltp_point_select:192
./blipdb compare --rounds 1 --warmup 4 --duration 8 --systems blipdb --workloads \
  onsale:384,onsale:768,onsale_fixed_rate,$hot,oltp_write_only:256,oltp_update_non_index:256,oltp_read_write:32,oltp_point_select:192
```

The vCPU wait was 440 / 27 / 8 s in Galera's runs and 215 / 7 / 3 s in BlipDB's, against 3,000 to 3,550 s of CPU used per run.
The first round is therefore low for both systems, and the difference favors BlipDB.

| Workload | System | Connections per node | Transactions/s | p99, ms | Aborts, % | Server CPU, µs per transaction | Busy client cores of 12 |
|---|---|--:|--:|--:|--:|--:|--:|
| `onsale` | BlipDB, warm-up | 384 | 12,376 / 16,639 / 17,675 | 153 / 105 / 100 | 0.8 / 0.7 / 0.7 | 1,317 / 1,088 / 1,017 | 4.7 / 5.8 / 6.1 |
| | BlipDB | 768 | 14,731 / 22,372 / 22,575 | 247 / 136 / 141 | 1.7 / 1.6 / 1.5 | 1,179 / 838 / 826 | 5.3 / 7.2 / 7.3 |
| | Galera | 256 | 3,552 / 3,715 / 3,831 | 159 / 117 / 115 | 0.4 | 4,488 / 4,374 / 4,292 | 2.3 |
| `onsale_fixed_rate` | BlipDB | 32 | 1,993 | 14.0 / 6.8 / 6.3 | 0.0 | 4,497 / 4,117 / 3,970 | 2.1 / 1.8 / 1.7 |
| | Galera | 32 | 1,994 / 1,994 / 1,993 | 41.8 / 13.4 / 12.9 | 0.1 / 0.0 / 0.1 | 5,421 / 5,670 / 5,203 | 2.0 / 2.0 / 1.8 |
| `oltp_write_only` | BlipDB | 256 | 27,070 / 33,745 / 36,111 | 79 / 65 / 62 | 0.4 | 577 / 483 / 450 | 9.0 / 9.9 / 9.8 |
| | Galera | 96 | 5,002 / 5,880 / 6,320 | 227 / 208 / 212 | 0.2 | 2,821 / 2,646 / 2,490 | 2.4 / 2.6 / 2.7 |
| `oltp_update_non_index` | BlipDB | 256 | 99,371 / 122,186 / 140,260 | 25 / 19 / 17 | 0.0 | 127 / 107 / 92 | 6.9 / 7.6 / 8.0 |
| | Galera | 96 | 8,701 / 11,308 / 12,661 | 111 / 150 / 167 | 0.0 | 1,473 / 1,326 / 1,178 | 1.1 / 1.3 / 1.4 |
| `oltp_read_write` | BlipDB | 32 | 7,641 / 8,746 / 10,373 | 56 / 47 / 40 | 8.5 / 8.4 / 8.4 | 2,260 / 2,058 / 1,727 | 8.3 / 8.7 / 8.5 |
| | Galera | 128 | 2,683 / 3,713 / 3,702 | 332 / 253 / 253 | 0.3 / 0.2 / 0.2 | 5,071 / 4,418 / 4,461 | 4.5 / 4.7 / 4.8 |
| `oltp_point_select` | BlipDB | 192 | 207,312 / 253,580 / 347,707 | 12.1 / 8.7 / 6.3 | 0.0 | 58 / 54 / 42 | 11.5 / 11.6 / 11.6 |
| | Galera | 32 | 100,892 / 158,574 / 159,893 | 6.6 / 2.4 / 2.3 | 0.0 | 145 / 120 / 119 | 6.9 / 8.2 / 8.4 |
| | Galera | 192 | 78,343 / 119,291 / 118,592 | 25.7 / 13.2 / 13.2 | 0.0 | 166 / 136 / 136 | 7.0 / 7.8 / 7.9 |
| `general_admission` | BlipDB | 32 | 18,926 / 22,826 / 22,513 | 16 / 10 / 10 | 0.0 | 411 / 316 / 321 | 6.8 / 7.5 / 7.4 |
| | Galera | 32 | 459 / 501 / 568 | 2,929 / 119 / 312 | 96.4 / 96.6 / 96.3 | 19,296 / 19,654 / 16,967 | 4.4 / 5.0 / 5.0 |
| `best_available` | BlipDB | 32 | 14,238 / 15,751 / 14,928 | 21 / 17 / 19 | 0.1 / 0.0 / 0.1 | 813 / 731 / 784 | 6.0 / 6.4 / 6.3 |
| | Galera | 32 | 350 / 314 / 454 | 2,843 / 3,869 / 3,924 | 47.7 / 52.6 / 49.6 | 43,489 / 50,081 / 33,991 | 0.6 / 0.5 / 0.6 |
| `lock_and_count` | BlipDB | 32 | 756 / 859 / 711 | 259 / 220 / 279 | 0.3 / 0.2 / 0.3 | 10,351 / 9,176 / 11,010 | 0.6 |
| | Galera | 32 | 471 / 664 / 669 | 1,604 / 1,249 / 1,220 | 97.5 / 97.7 / 97.7 | 21,562 / 18,748 / 18,830 | 4.8 / 6.4 / 6.4 |
| `chosen_seat` | BlipDB | 32 | 62,205 / 63,308 / 62,799 | 4.4 / 4.1 / 4.1 | 0.0 | 172 / 169 / 172 | 6.5 |
| | Galera | 32 | 13,803 / 18,782 / 20,139 | 31 / 18 / 17 | 0.0 | 663 / 648 / 603 | 2.2 / 2.9 / 3.0 |
| `foreign_key` | BlipDB | 32 | 23,426 / 23,900 / 23,948 | 11.2 / 9.4 / 9.4 | 0.0 | 234 / 219 / 218 | 6.2 / 6.2 / 6.1 |
| | Galera | 32 | 9,436 / 9,502 / 10,419 | 33 / 29 / 28 | 0.0 | 1,537 / 1,579 / 1,470 | 3.1 / 3.3 / 3.5 |

| Workload | Target | Ratio of medians | BlipDB's worst run over Galera's best | Verdict |
|---|---|--:|--:|---|
| `onsale` | 3x | 6.0x | 3.8x | Met, at a higher median p99 (141 against 117 ms) |
| `onsale_fixed_rate` | Lower p99 | 6.8 against 13.4 ms | 14.0 against 12.9 ms | Met in each round |
| `oltp_write_only` | 3x | 5.7x | 4.3x | Met |
| `oltp_update_non_index` | 3x | 10.8x | 7.8x | Met |
| `oltp_read_write` | 2x | 2.4x | 2.06x | Met, with 8.4% aborts against 0.2% |
| `oltp_point_select` | 2x | 1.60x | 1.30x | **Missed**, at 45% of the server CPU per read |
| `general_admission` | 20x, and 10,000/s | 45x | 33x | Met |
| `best_available` | 10x; under 2% aborts | 43x | 31x | Met |
| `lock_and_count` | Galera's rate; under 2% aborts | 1.14x | 1.06x | Met |
| `chosen_seat` | One winner; no 1213 | 3.3x | 3.1x | Met |
| `foreign_key` | No conflicts | 2.5x | 2.2x | Met |

The client limits BlipDB's `oltp_point_select`: sysbench uses 11.6 of its 12 cores, and the servers 12 to 15 of their 20.
The ratio is against Galera's better connection count, 32; by round it is 2.05x, 1.60x and 2.17x. With 192 for both, it is 2.1x.
No other workload uses more than 9.9 client cores.

Every command exited with status 0, and every hot-event and fixed-rate run passed verification. The summary lines of the
closed-loop `onsale` runs were not kept.

BlipDB's medians for `oltp_write_only` and `oltp_read_write` are 14% and 12% below those at `77c55a0` (see below), whereas Galera's
are within 4%. The VM and the order of workloads differ, and no alternating run checked whether that is a regression.

## One blip at `dda5d30a`

The commands are those of [One blip](#one-blip). Galera ran from a checkout of `c761dfd`, which has the same load generator and faults.
All six runs passed verification with no failed request.

| Figure | BlipDB | Galera |
|---|--:|--:|
| Blip p99, ms | 25 / 15 / 16 | 4,477 / 4,305 / 5,149 |
| p99 including the isolated node's clients, ms | 2,732 / 2,705 / 2,804 | 4,461 / 4,301 / 5,145 |
| Commit gap, ms | 49 / 69 / 40 | 4,559 / 4,308 / 5,193 |
| Recovery, ms | 256 / 238 / 237 | 1,499 / 1,317 / 2,178 |
| Rate, % | 100 | 1 |
| View changes, full copies | 0 | 0 |
| vCPU wait, s | 0.4 / 0.4 / 1.1 | 1.0 / 2.7 / 0.7 |

Unlike the throughput workloads, `blip` gives each node 5 cores and the client 7.

## `dda5d30a` against `c761dfd`

```sh
./blipdb compare --rounds 1 --warmup 8 --duration 8 --systems blipdb --workloads onsale:384,onsale:768,onsale:768
```

| Connections per node | Commit | Transactions/s | p99, ms | Server CPU, µs per transaction |
|---|---|--:|--:|--:|
| 384, first load after the start | `c761dfd` | 17,434 / 19,672 / 18,226 | 80 / 67 / 76 | 1,010 / 894 / 983 |
| | `dda5d30a` | 17,431 / 18,576 / 17,747 | 93 / 86 / 87 | 1,045 / 981 / 1,023 |
| 768, mean of the two loads | `c761dfd` | 20,763 / 24,409 / 23,192 | 142 / 111 / 124 | 881 / 757 / 793 |
| | `dda5d30a` | 23,675 / 24,970 / 24,042 | 100 / 93 / 106 | 784 / 750 / 777 |

The two loads at 768 differ by less than 5% in every run. The client used at most 7.8 cores. All runs passed verification with no failed request.

The median rate at 768 is 4% higher, which is **not a measured gain**: it lies within the old commit's range, and the old commit had
more vCPU wait (22 / 4 / 34 s against 4 / 3 / 10 s). The p99 at 768 is 19% lower, and the ranges do not overlap.
The p99 of the first load is **14% higher**, also without overlap; the cause was not investigated.

## `b28dc9c6` against the tag `baseline`

Each commit runs its own load generator. At `baseline`, the warm-up equals `--duration` and the client gets 7 cores, so one edit
gives it the same allocation of cores.

```sh
# At baseline:
sed -i 's|cores.size() / 6|12|' testkit/src/main/java/io/blipdb/testkit/fault/host/CoreAllocation.java
./blipdb compare --systems blipdb --workloads onsale --connections 384,768 --rounds 1 --duration 8
# At b28dc9c6:
./blipdb compare --systems blipdb --workloads onsale --connections 384,768 --rounds 1 --duration 8 --warmup 8
```

| Connections per node | Commit | Transactions/s | p99, ms | Server CPU, µs per transaction |
|---|---|--:|--:|--:|
| 384, first load after the start | `baseline` | 9,663 / 12,566 / 13,981 | 186 / 145 / 123 | 1,632 / 1,369 / 1,266 |
| | `b28dc9c6` | 13,068 / 18,010 / 19,459 | 145 / 85 / 70 | 1,235 / 984 / 935 |
| 768 | `baseline` | 11,368 / 11,516 / 12,981 | 311 / 335 / 311 | 1,518 / 1,536 / 1,408 |
| | `b28dc9c6` | 20,899 / 24,330 / 25,221 | 136 / 102 / 100 | 839 / 753 / 733 |

The ratio of medians is 1.4x at 384, 2.1x at 768, and **1.9x** with each commit at its better count.
The vCPU wait was 59 / 6 / 0 s for `baseline` and 107 / 11 / 12 s for `b28dc9c6`, against 970 to 1,110 s of CPU used per run.
All runs passed verification with no failed request.

## Against Galera at `77c55a0`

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
