# What sets blip p99

## Problem

The first run of the whole matrix (five nodes on one 8-core VM per fault, 2,000 transactions a second) had commit gaps under
300 ms, but a blip p99 of up to 4,727 ms. The expected cause was the protocol's detection time. It was not.

## Causes, in the order found

| Evidence | Cause | Change and its own gain |
|---|---|---|
| The timelines had spikes of 300 to 700 ms every 30 s, with or without a blip | All nodes flushed at once, and a compression setting had doubled the cost | [Paced and jittered flushes](store-compaction.md): worst 100 ms from 725 to 179 and 360 ms |
| The first blip of a run was the worst | Deoptimization | [No speculative traps](jvm-settings.md): median 295 to 107 ms |
| Backlogs with idle server cores | The load generator's threads | [More threads](load-generator.md); not measured alone |
| Machines nearly saturated at a low rate | Thought to be unbatched group packets | [Pacing by CPU pressure](group-batching.md) gained nothing |

The rerun at `857fbd3`, in `docs/performance.md`, has a worst median of 195 ms. It used 1,500 transactions a second, because 2,000
saturated some of the VMs before any fault, so the two runs do not measure the gain of these changes.

## What remains

The rerun's p99 mostly reflects the VM. In the 2 s before a run's first blip, the p99 was already 15 to 315 ms on fifteen VMs, and 4 to
7 ms on the sixteenth, which ran the disk stalls and had a blip p99 of 7 ms.

At 15,000 a second on the 32-core VM (`86a3f5c`), six of eight blips missed 250 ms with commit gaps of at most 156 ms. Seven of
the nine runs, a cut of all links included, had requests queued for over a second after the 30 s warm-up. The cluster is too near
its capacity there to absorb a returning node's backlog, so the next gain has to come from CPU per request, not from timeouts.

On a loaded 32-core VM, the group, apply and log threads each waited 24 to 32% of the time in a run queue while 15% of the
CPU was idle. Every barrier and commit passes through them. Fewer thread hand-offs on that path have not been tried.
