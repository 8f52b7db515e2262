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

## What was special about the first blip

Logs of class loading and deoptimization, taken on a busy 32-core machine, showed two causes.

- **The rig's own statements.** It sends `SHOW GLOBAL STATUS` just before a blip and `SELECT MAX(id)` just after it. On a new node each loaded about 30 classes
  over 100 to 290 ms, partly on an event loop, and the second discarded the compiled index scan. A monitoring agent or an application would do the same once.
  The [warm-up](warm-up.md) now has both forms, among the statements that it runs even on a busy node.
- **Classes that only a blip uses.** The optimizing compiler omits a path that needs an uninitialized class, whatever the trap limits. Blips discarded
  `LogWriter.apply` and `FrameEncoder.writeMessage`. After a pause, Netty loaded a subclass of `ArrayList`, which discarded dozens of methods, among them the certifier's.
  `ClassPreloader` removes these cases.

| Blip p99, ms; median in bold | VM 1 | VM 2 | VM 3 |
|---|---|---|---|
| `696385b4` | 89, 92, 112, 181, 153, 79, 80: **92** | 345, 925, 851, 427, 1,056, 791: **821** | 66, 101, 309, 70, 76, 79, 48: **76** |
| With the two statements | 59, 67, 54: **59** | 293, 437, 558: **437** | 86, 53, 49: **53** |
| With the preloader too (`a6e2428b`) | 86, 80, 56, 65, 38, 70, 60: **65** | 252, 232, 405, 373, 1,000: **373** | 39, 64, 47, 71, 46, 47, 59: **47** |

**The measured gain is that of the statements**, so it removes a cost that coincided with the blip and does not make the handover faster.
The preloader has no measurable gain in this fault. It was kept at first for the deoptimizations after a pause or an isolation, and [removed later](jvm-settings.md#removals).
It takes 0.8 to 1.0 s on a busy machine, but the time until all nodes had started did not rise: 7.1 to 8.8 s against 6.7 to 9.8 on VMs 1 and 3.

## What did not help

| Attempt | VM 1 | VM 2 | VM 3 |
|---|---|---|---|
| Also resolving the constant pools, through an internal JDK interface | 66 / 89 | 384 / 149 | 78 / 39 |
| `696385b4` with each node confined to two cores | 75 | 534 | 105 |
| `696385b4` with the optimizing compiler and the prefaulter at `SCHED_IDLE` | 276 | 316 | 89 |
| `696385b4` with the group thread, log writer and applier at nice -10 | 419 | 4,407 | 268 |

The guess that initializing a class is enough was wrong: a `new` that has never run stays a trap until its constant pool entry is resolved (`ciTypeFlow::StateVector::do_new`).
Resolving the entries removed those traps from `FrameDecoder` and `Sequencer`, without a consistent gain.

## What remains

A node that becomes the sequencer for the first time runs cold code. After 30 s of load the five nodes still compile with 0.6 cores, and with about one during the blip.
A nearly saturated machine has a p99 of 200 to 400 ms in its worst 100 ms without any fault, and its first blip can still reach a second.
