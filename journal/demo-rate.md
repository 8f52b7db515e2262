# The demo's rate and warm-up

## Problem

The demo ramped to 50 writes a second for each core in 8 s, and then paused the sequencer. Its seven JVMs need [tens of seconds of CPU each](warm-up.md) in the JIT compiler,
so on a small machine the first blip fell into that work. On six cores the median write took 90 to 230 ms until second 20, and 10 ms afterwards: the output showed the compilers, not the blip.

## Options

All runs used some cores of a busy 32-core VM. Each cell is one run. Latencies are those of writes, in ms.

| Option | Cores | Writes/s | p50 at the first blip | p99 of the sequencer's 2 s pause | p99 of a member's 8 s pause |
|---|--:|--:|--:|--:|--:|
| A ramp of 8 s | 6 | 300 | 150 to 230 | 341 | 79 |
| | 4 | 200 | 2,000 | 1,913 | 465 |
| The same with only the first-tier compiler | 4 | 200 | 30 to 50 | 138 | 94 |
| A search for the rate, by the median write | 6 | 300 | 9 | 83 | 43 |
| | 4 | 65 | 12 | 76 | 29 |
| A search by the median read (chosen) | 6 | 300 | 14, 14 | 112, 84 | 41, 93 |
| | 4 | 60 | 13 | 86 | 27 |
| | 32 | 1,350 | 12 | 67 | 26 |
| The same with `--direct` | 6 | 300 | 8 | 1,602 | 7,463 |

The first-tier compiler settles in 6 s, but its nodes are not those that users run, and four cores stayed nearly full at 200 writes a second. So a longer fixed ramp would not have been enough either.

The search raises the rate by half after a second without queues, and otherwise lowers it by 15%. That keeps the compilers busy without a backlog. It then takes two thirds of the last sustained rate.
It judges by reads, because the median write also depends on the disk's fsync, which would hold a machine with a slow disk at the minimum rate. No such disk was tried.

**Cost.** The demo takes 90 to 120 s instead of 60 to 80.

## Wrong guesses

- A baseline directly after the warm-up had a p99 of 56 to 79 ms, as high as that of a blip, because the compilers were still finishing. It is now measured last (24 and 43 ms).
- The summary had the longest gap between commits on one endpoint. At 40 arrivals a second that is 200 ms without any fault, so it is gone.
