# The first blip of a new cluster

## Problem

The first blip's p99 had been 161 / 195 / 124 ms at `c761dfd` and 980 / 345 / 631 ms on a later build ([partial-cuts.md](partial-cuts.md)).
The first guess was the new row locks, because the `replica-control` thread had seemed busy only in the later build.

All runs here are `faults --rate 2200 --faults ONE_WAY_CUT --durations 1.9 --targets SEQUENCER`, with five nodes and the client on one 8-core VM.
The builds alternated on each of three VMs. The second VM was slower, and close to saturation.

## The regression did not reproduce

| Blip p99, ms | VM 1 | VM 2 | VM 3 |
|---|---|---|---|
| `c761dfd` | 120 / 152 | 680 / 1,104 | 107 / 93 |
| `696385b4` | 89 / 92 | 345 / 925 | 66 / 101 |

The sampled node made at most 2 cluster lock requests and 13 row lock waits in a run, and no update lock wait. Around the blip, the five `replica-control` threads took
0.07 to 0.11 cores before and 0.08 to 0.14 after; a profile shows only their ticks. The old build also reaches a second on a slow VM.
The newer build does compile for longer: in the 6 s before the blip, on VMs 1 and 3, the compilers took 0.57 to 0.71 cores against 0.34 to 0.56.
