# The speed of backups, and their effect on the node

## Problem

A first backup and a restore reached [67 to 74% of the link](backups-in-object-storage.md#speed), against a target of 80%. The on-sale's p99 tripled during a backup, against a target of 1.5 times.

That measurement was unsound. SeaweedFS takes 1.3 cores for 100 MB/s, about as much as the backup, and it shared the node's four cores with the load generator.
`scripts/measure-backup` gives each its own cores. Only the node and the command share theirs, each in its own session, as a service and a cron job would.

## The p99: priority decides

One node and the command on two cores of a busy machine, 500 writes a second, and a store of 0.7 to 1 GB. The cells are the write p99 in ms, just before and during a backup.

| Change | Runs | The backup took |
|---|---|---|
| None, 1 GB | 19 → 38 | 23 s |
| One carrier thread for all chunks, 1 GB | 16 → 23 | 23 s |
| `ActiveProcessorCount=1`, fewer compilations and `SCHED_BATCH`, 1 GB | 10 → 24 | 24 s |
| The final code at the node's priority, 0.7 GB | 12 → 39, 9 → 26, 76 → 46 | 16 to 19 s |
| At nice 10, for the process and its session | 11 → 16, 11 → 18, 14 → 21 | 19 to 22 s |
| At nice 19 (chosen) | 10 → 17, 11 → 12, 13 → 17 | 17 to 26 s |

The median shows it with less noise: it rose 2.2 to 3.0 times at the node's priority, and 1.0 to 1.3 times at nice 19. The flush and the node's verification did not stand out in the 2 s intervals.

With autogroups, a nice value counts only within a session. Lowering the weight of the caller's session would slow the operator's shell, so the launcher starts a new one, and ties it to
its own life with `PR_SET_PDEATHSIG`. Unlike with `SCHED_IDLE`'s weight of 3, a weight of 15 leaves a backup 1.4% of saturated cores. A control group with the CPU controller overrides both values; that case was not measured.

## The transfer: little was left outside the start and the checks

On the same two cores, for 1 GB, whose link time is 8.2 s. These are single runs, with about 0.5 s of noise.

| Change | Effect |
|---|---|
| One key derivation, CRC32C in place of the second SHA-256, hashing through 64 KiB, and no test tools in the command line | The first chunk leaves after 4.1 s instead of 4.6 s. CPU time 13.1 s instead of 13.9 s. |
| Eight chunks in transfer instead of four | 9.3 to 10.1 s of upload instead of 9.6 to 10.0 s, which is noise. Kept for servers with a longer round trip. |
| An fsync after each downloaded chunk, with both changes above | 2.4 s after the download instead of 3.1 s |
| Regions of 1 MiB, a periodic collection and `MaxHeapFreeRatio=50` | 496 MiB instead of 1,544 MiB. Small regions alone gave 1,495 MiB, and with `-Xmn32m` 2,204 MiB. |
| Higher compile thresholds, or no tiers | No gain, although the compilers take a quarter of the CPU time. Dropped. |
| Both checks of a file in a row | Not measured. It saves one read of a store that exceeds the page cache. |

With 2.06 GB, the sum is within that machine's noise, except for memory. Three runs each:

| | First `create` | `restore` | Peak memory |
|---|---|---|---|
| Before | 29.0, 25.4, 29.2 s | 23.7, 25.8, 26.5 s | 881 to 1,010 MiB |
| After | 30.0, 27.5, 25.0 s | 24.1, 23.0, 24.2 s | 507 to 580 MiB |

## On a quiet machine

[The manual](../docs/backups.md#speed) has the figures, from `--store-mb 1500 --warmup 30 --transfer-count 0` and from `--backup-count 0`. The earlier code was not run there.
The cluster's p99 meets its target, but that of the backed-up node's own clients rose 2.3, 1.5 and 1.8 times, while the cluster's median rose by 2 to 9%. The cause was not isolated; the node's flush and verification,
which keep the node's priority, are the candidates.

The 80% are missed by 0.7 to 2 s. A `create` without chunks takes 4.5 to 4.8 s, and a first one 16.8 to 18.1 s more, against 16.5 s on the link. So nearly all of the loss is outside the transfer.

## What stands in the way

On the two busy cores, the JVM, the SDK and scrypt take 2.5 s before any chunk, and a restore takes 2 s to open its node's layers. Starting the node's checkpoint during that time would gain a constant second or two,
but a wrong passphrase would then cost a verification of the whole store.

Before its first chunk, `create` waits for the node's verification and then for its own hashing, together 1.5 to 2 s for each GB on those cores, against 8 s on the link. The manifest, which protects the chunks from `prune`,
has their digests and must be written first. So a store beyond the page cache is read three times, and `create` cannot exceed a third of the rate of a disk that is the bottleneck.
The remedy is a format that identifies a table file by its fingerprint, as a full copy does, and verifies each file while it uploads. It was not built.
