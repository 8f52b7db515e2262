# Backups in object storage

## Problem

A backup was a directory on the node's machine, in plain text, and each one had the size of the store. An operator had to copy, encrypt and expire it with other tools.

## Decisions

**The command uploads, not the node.** The node writes its usual verified backup, as hard links within the data directory. So the node never holds the passphrase or the credentials,
and the SDK and Tink (34 jars, 14 MB) are not loaded by a node unless it archives to S3. The command opens the files and deletes them at once, so a kill during the upload pins no disk space.

**Chunks of 8 MiB, each one object.** Multipart uploads would leave invisible parts after a kill, and need a streaming cipher that can restart for a retry. A chunk in memory is encrypted,
retried and authenticated whole.

**Reuse goes by SHA-256, not by file name.** Each store numbers its files from 1, and a full copy starts a new store. The price is one more read of the backup.

**No lock between `create` and `prune`.** The options, of which only the last was built:

| Option | Why not |
|---|---|
| Objects named by their content, and lock objects that expire | A `prune` that pauses beyond its lock deletes an object that a later backup has written again. S3 has no portable fencing of deletions. |
| Locks that never expire | Each killed command stops all backups until an operator acts. |
| Keys that are never reused, and the manifest written first | Chosen. |

The argument has three parts. A chunk is written after a manifest that names it, and `prune` lists chunks before manifests. A backup that reuses chunks checks, after writing its own manifest,
that their source still exists, and otherwise starts again; so from its creation on, some manifest names each needed chunk. A backup's name sorts after its sources', so a paged listing that misses a deleted
source sees the successor, and a manifest that vanishes between the listing and its read ends the run. `BackupStorageTest` runs another client before each request of each command.

The clock decides one thing: when an incomplete backup that later ones have superseded is deleted. If it still runs then, it fails.

**ETags in the completion object.** Without them, every later backup would reuse an object that was overwritten with the same size, and `prune` would delete the last good backup.
Damage that the server does not notice shows only in `verify`; `create --full` is the remedy.

**No default to an older backup.** A missing completion object looks like an interrupted upload. Taking the previous backup would silently lose a day, so `restore` asks for `--name`.

## What was wrong at first

The uploader checked for its manifest after writing the completion object. The interleaving test showed that a complete backup, which another client had then superseded and pruned, was reported as failed. The check now comes first.

A truncated listing failed as an XML error, which the SDK does not retry by default.
A listing without a declared length that is cut off right after its headers parses as an empty one, for which `prune` would delete every chunk. A listing now counts only if its last page says that it is the last.

Pruning went by names alone. Two clusters that wrote their first backups into an empty prefix at once both passed the check of the cluster id, and `prune --keep 1` then deleted the only backup
of one. Of two concurrent backups of one cluster it could keep the one with the lower seqno. Refusing a prefix with two ids would have stopped pruning until someone deleted objects by hand, and
left the second case. A backup now expires only when later ones of its cluster, with a seqno at least as high, replace it.

## Measurements

One run each from the release archive, on a store of 1,049 MB of random values. The node, SeaweedFS and the command shared three cores of a machine with a load average of 60 to 100, so the times are upper bounds.

| Command | Wall time | CPU time | Peak RSS | Uploaded |
|---|---|---|---|---|
| First `create` | 31.1 s | 44.4 s | 1,113 MiB | All |
| `create`, no writes since | 6.2 s | 10.7 s | 767 MiB | 6,920 bytes |
| `create --full` with `-Xmx256m` | 19.5 s | 37.5 s | 418 MiB | All |
| `verify` | 12.3 s | 29.8 s | 920 MiB | |
| `restore` | 12.0 s | 28.6 s | 1,033 MiB | |

## Speed

One node with 2.1 GB of `blipdb bench` history, and SeaweedFS in another network namespace, behind a veth pair that `tc tbf` holds to 1 Gbit/s each way. `curl` downloads 124 MB/s over it and the disk writes 1.4 GB/s, so the
link's limit is 16.9 s. All share four cores of a busy machine. The command comes from the release archive.

**The JDK's AES-GCM ran in Java code.** A profile of `verify` had 86% of its samples in `GHASH` and `CounterMode`. The intrinsics apply only in compiled callers, and a backup makes a few hundred calls, of 8 MiB each.

| Change, by itself | Command | CPU time | Peak RSS |
|---|---|---|---|
| The node's JVM options | `verify`, without the link | 34 s | 1,849 MiB |
| Default JIT options, `-Xmx384m` | The same | 28 s | 525 MiB |
| And a low compile threshold for the JDK's ciphers, with the serial collector | The same | 11 s | 485 MiB |
| The node's JVM options | `create` | 40 to 46 s | 1,237 to 1,492 MiB |
| That threshold and `SoftMaxHeapSize=256m` | `create` | 28 s | 1,015 MiB |
| That threshold, G1 and `GCTimeRatio=1` (chosen) | `create` | 25 to 30 s | 1,011 to 1,191 MiB |
| The serial collector instead; or G1 with regions of 32 MiB and `-Xmn96m` | `create` | 27 s; 34 s | 2,907 MiB; 5,903 MiB |

A small young generation was the wrong guess: chunks in flight are promoted, and the old generation grows to its maximum before it is collected. A fixed `-Xmx` would fail on the manifest of a large store.

**The target of 80% of the link is missed at this size:** `create` took 24.2 and 25.2 s, and `restore` 22.9 s. The link carries 118 MB/s while chunks move. `backup list` alone takes 2.4 s, the first backup derives the key twice,
and the node's verification and the hashing take about 1.3 and 1 s before the first chunk. By those parts a large store would reach about 84%, which was not measured. What remains of the CPU time is SHA-256 (20%; twice for the manifest, once for the signature), MD5 (13%) and the compilers (22%),
so a 10 Gbit/s link would be bound by the cores. A second backup of the idle store uploaded 0 bytes of chunks.

**The target of 1.5 times the p99 is missed.** `blipdb bench --rate 1000 --duration 20`, with the backup started at the first measured second, and SeaweedFS on tmpfs at idle priority. Runs alternated.

| Backup | Write p50, ms | Write p99, ms |
|---|---|---|
| None | 3.7, 3.4, 3.0 | 12, 17, 30 |
| Default | 9.4, 13.2 | 51, 103 |
| With the node's JVM options | 11.1 | 65 |
| `-XX:ActiveProcessorCount=1` | 5.7 | 37 |
| `nice -n 19` | 4.6 | 27 |
| `chrt --idle 0` | 3.8, 5.5, 4.6 | 15, 38, 35 |

The cause is the competition for four cores. Idle priority was not made the default, because a backup on a busy machine would then never end, and because it does not apply between sessions or control groups that the kernel schedules as groups.
[The second round](backup-speed.md) replaced this method and these figures.

## The log archive

The archive appends to files and syncs ten times a second. Objects cannot be appended to, and requests are billed.

| Option | Verdict |
|---|---|
| Upload a local archive directory | The members release their logs once an archive has the entries, so a lost machine would leave a gap. |
| One object for each sync | The time marks alone are 600,000 objects a week, and a restore to a time reads them all. |
| Replace one object as its file grows | A request that timed out can arrive after its successor, and would cut off entries that count as archived. |
| A new key for each size of a file, and delete the previous one | Chosen. A late request leaves garbage that readers ignore. Files end at 128 KiB, which bounds the repeated bytes, and gives about 1,500 files of marks a week. |

A rollback of the cluster moves a directory aside. In S3 it starts the next numbered history instead. The rate at which a backlog drains was not measured on a real link.
