# A restart of all nodes under load

## Problem

After a power loss of five 8-core nodes at 18,000 transactions a second, the cluster served again after 9 s, and reached that rate after 39. The aim was 15. **It is not reached**: in the runs below,
the time fell from 30 s or more to between 24 and 30, and the first 25 s have about 50% more commits.

The question for separate machines was which phase takes those seconds when five nodes, their network and their clients are all real, and whether options that help one local node help there.

## Method

Five 8-core VMs with `memory = "8GiB"`, and six client machines with a router and 2,000 connections each, in a closed loop. All nodes were killed and started every 40 s, each time with other options, while the clients kept running.
So the page cache stayed warm, unlike after a power loss, and the runs ended without the final verification. A sampler read each thread's run time every second. The data grew throughout, and the hosts
withheld up to two cores, so the final rate varied from 13,000 to 23,000. The commits of the first 25 s are therefore the better figure.

The local runs restarted one node, which shared eight cores with a router and a closed-loop client, on a busy machine. The length of a replay is random, so they count from readiness.

## Where the time goes

| Phase, before the changes | Ends on the first; third; last node, s | What binds |
|---|---|---|
| The JVM starts, and opens the log and the store | 3; 4.5; 6 to 10 | One thread that loads classes. Four cores are idle. |
| Replay | 7; 10 to 14; 14 to 25 | The apply thread. The cluster commits almost nothing until three nodes have finished. |
| Compilation | 30 to over 40 | All cores |

The election and the heap's growth do not show. In the last phase a node's cores divide into 2.0 for the event loops, 1.1 for the optimizing compiler, 0.5 for workers with cache misses, 0.4 to 1.4 for compaction,
0.8 for the group and apply, and the network and the host's share. The compiler needs 45 to 60 s of CPU there, and its three threads wait for a core longer than they run.

**The rate needs optimized code.** With only the first-tier compiler, the cluster levels off at 11,000 a second against 23,000. Its profiling code is about three times slower again.

## Changes

| Change | Its own gain |
|---|---|
| `TieredOldPercentage` out of reach | Local commits in the first 10 s: 36,300 / 34,100 against 22,700 / 31,300. The compiler needs a tenth less CPU. |
| The warm-up runs during the recovery, on four cores or more | In addition: 41,600 / 40,800. Without the first change it was unclear, at 34,900 / 23,200. Four clients instead of two gave 41,900 / 36,300. |
| Compaction has a budget from the start. It had none until the first flush, and repeats the work that the crash interrupted. | On the five machines it took 4.5 to 8.6 s of a node's CPU in the first 24 s, against 11 to 21. One run without only this change had 17 s, and 106,000 commits in 25 s. |
| One round of key derivation in Netty's in-memory key stores | An empty node is ready after 2.9 s against 3.2, as medians of five |

HotSpot runs a method without profiling while the optimizing compiler's queue is long. But it exempts *old* methods, which are those with 2,000 calls, so under load the rule applied to nothing that mattered. That is why
`Tier3DelayOn` [had gained nothing](warm-up.md#a-second-attempt-at-the-first-seconds). The final code is as fast. As members of one cluster on the same cores, the event loops' user time from second 50 to 80 was 14.96 and 13.66 s with the option,
against 14.90 and 13.68. The first blip is no worse: isolating the sequencer of three local nodes gave a blip p99 of 66 / 96 / 36 ms, against 75 / 77 / 53.

On the five machines, in the order of the runs.

| | Thousands of commits in the first 25 s | Seconds until 18,000/s | Until 75% of the final rate |
|---|---|---|---|
| Before | 112, 90, 70, 69 | 33, 30, 36, never | 27, 27, 28, 27 |
| After | 128, 131 | 26, 37 | 24, 23 |
| That with the compiler at nice -8 | 126, 152, 129, 94 | 26, 24, 30, never | 24, 23, 28, 26 |
| That with ten compiler threads for four | 105, 95 | 27, 29 | 24, 25 |

In the runs with "never" and 37, the final rate was below 18,000.

## What failed

| Option | Result |
|---|---|
| Precedence for the compiler: the commit "Give the compiler's threads precedence in a node's first 30 seconds", which the next one removes; more threads | The compilation ends 5 to 10 s sooner, but the event loops lose that CPU meanwhile. See the table. |
| Profiling only while the queue is empty (`Tier3DelayOn=1`, `Tier3DelayOff=0`, `Tier0Delay=0`) | The best local start, with 19 s of compilation instead of 33. But the event loops took 10 and 17% more CPU for good, probably because callers are compiled before their callees have profiles. |
| Three times the thresholds of the optimizing compiler | 32,900 local commits against 28,200 to 31,900, in one run |
| An ahead-of-time cache with the profiles of the real load | On four cores, 19,900 commits against 15,800 with the first change alone. A node could record one for itself, but JDK 25 writes it only at an exit or at a safepoint. So it would be missing at a node's first crash, or cost a pause. Not built. |
| Loading BouncyCastle and BoringSSL on other threads | Ready 0.3 s sooner, which is not worth initializing Netty's classes from a further thread |

## What stands in the way

Start and replay end at 10 to 14 s, and the compiler then needs about 25 s of CPU on a machine that can spare two cores.

- The replay covers up to two flush intervals, since a drain is paced over the next one, and runs at about the speed of warm apply. Shorter intervals cost [compaction](native-write-buffers.md), and faster drains the
  [tail](tail-latency.md). Decoding on another thread would save 18% of its samples.
- The warm-up has no group and no router, so their code is still compiled under load.
- Only stored machine code would remove the compilation, and JDK 25's cache has none.
