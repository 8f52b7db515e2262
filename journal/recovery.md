# Recovery on real machines

## Problem

The simulator covers the protocol, but not RocksDB, ext4, the JVM or malloc. These runs use five VMs and a sixth for
`blipdb bench`, which verifies every acknowledged commit on its endpoints afterwards. Their network is a user-space tunnel whose
links differ by a factor of six, so the rates are far below peak load.

## Power loss

Five 2-core nodes, 800 offered writes/s. All five lost power, with unsynced writes dropped, six times in one run. Four times a
bare quorum started first, in different orders; once that quorum shared only one node with the previous one; once power was lost
during recovery. None of 137,828 acknowledged transactions was lost, and no log was judged damaged. A quorum served 0.1 to 4.2 s
after its third process had started.

A second run, after the store gained its heap buffers, used three nodes with 32 MiB of log and small write buffers, so that flushes
and segment recycling were in progress. Four power losses lost none of 147,279 transactions. One bare quorum first needed a full copy.

A third run, at `a19523d`, tested drains that ingest table files. Five 2-core nodes had `memory = "512MiB"`, and 20 clients committed about
250 transactions/s, each with a 16 KB row, an indexed row and a counter. The clients kept comparing all three with their acknowledged
commits, on every node. Each of seven power losses interrupted a drain on at least one node, and one came during recovery. A bare quorum
always started first; three times it shared only one node with the previous one. None of 149,943 verified transactions was lost or partial,
no node logged a warning or needed a full copy, and `blipdb verify` found five identical replicas. In the first five restarts a quorum served
after 9 to 25 s, the longer times with two members far behind. Clock jumps of +24 h, +1 h and -10 min and back changed no answer.

Commit on A, B and C only, kill all, start C, D and E. With C restored from an older copy, and again with C wiped, all three
answered 1047 and named A and B as missing. Once B started, all three returned the commit.

## Full copies

These runs predate [the current design](full-copies.md).

Five 6-core nodes with 20 GB of bookings, which is 16 to 17 GiB in the store. The raw figures are three 5 s runs of one TCP
stream on the idle link.

| Donor's link, raw MiB/s | Load, writes/s | Copy, MiB/s | Outcome |
|---|---|---|---|
| 25, 32, 50 | about 2,600, saturated | 34 | Installed after 477 s; serving 15 s and a million entries later |
| 83, 90, 87 | 1,500 | about 50 | The joiner was killed at 2.6 GiB and resumed. The donor was killed at 4.1 GiB. |
| 42, 60, 63 | 1,500 | 32 | Started 15 s after that kill, from zero; installed after 536 s; serving 19 s later |

The times include verification, and the load ended about 70% into each complete copy. The target of 70% of the link is met
on the slowest link and missed on the others, at 50 to 60% of the median. The median of the per-second write p99 was 83 ms before
the copies, 127 ms during the faster one and 88 ms during the last; the worst second, at the donor's kill, had 1,464 ms. Afterwards
`blipdb verify` found five identical replicas, in 177 s.

A wrong guess: progress showed one-second stalls after redials, which suggested the 1 s resend timeout and a window that overflows
the tunnel. Alternating 20 s runs on the slowest link, idle, show no gain, so neither changed. The faster links were not tried.

| Window, chunks | Resend timeout | MiB/s |
|---|---|---|
| 16 | 1 s | 19, 27, 21 |
| 16 | 150 ms, doubling | 20, 24, 15 |
| 4 | 150 ms, doubling | 21, 21, 19 |

Two defects would appear only at 400 GB and were found by reading. The donor released its pinned log after two idle minutes,
less than the joiner needs to verify such a copy. And that pin could fill the donor's disk and stop a second node. The joiner now
keeps the session alive, and the donor gives up below 1 GiB of free space.

## Nodes in 1 GiB

Five 2-core nodes, each in a 1 GiB memory cgroup, loading 3.6 GB and then running the on-sale. During a load of 20 MB/s one node was
partitioned and another's file system frozen, both for 60 s. The other three kept loading at that rate. Each of the two cost one view change
out and one back, and took a full copy because the log was limited to 796 MiB. The partitioned node grew by 7 MiB and the frozen
one by 111 MiB. Later, clock jumps of ±1 and ±24 hours on four nodes caused no view change and no failed request.

Nothing was killed, but memory crept up to 969 MiB. It looked like a leak and was not: `jcmd System.trim_native_heap` released
231 MiB that glibc had kept. A node now trims when it passes 75% of its memory. With that, and a block cache and memtables that had
meanwhile shrunk from 205 to 128 MiB, the same load without faults peaked at 783 MiB. The two changes were not measured separately.
A 20,000-row `INSERT ... SELECT` committed, and one of 500,000 rows failed with error 1038 and harmed nothing.

## Bad disks

`DiskFailureTest` and `DataDirectoryTest` cover power loss, a full disk, a failed fsync, old disks and a corrupt store on one
machine. The last found a bug: only transactional reads stopped the node on a bad checksum, and the planner's row estimate read the
block first, so the node stayed ready and answered with internal errors. The store now reports corruption to its writer,
whichever reader finds it.

## Following the manual

`docs/deployment.md` was followed from the release archive under systemd 252, in private namespaces on a VM: start, restart, SIGKILL
(ready again after 9 s) and stop. That, and moving data directories around, found four traps, all fixed:

- A backup to `/tmp` reported success, but lay in the unit's private `/tmp`, which systemd deletes when the service stops.
- `node recover`, run as root, left a log segment that the service's user could not open.
- A stack trace pushed the reason for a fatal error out of the last lines of the log.
- The intact directory of a single-node cluster became ready inside a three-node configuration, since it is a quorum by itself. The
  first fix also refused a founder's restored backup, which a simulator test caught.

A second pass ran the page's own code blocks, SQL included, on five such systemd instances without a system Java, and then the member,
verify, backup and recovery commands. The first two fixes held, and `ServiceEnvironmentTest` now covers them. It found one more trap: a
backup to `/home` failed with "already exists", because `Files.notExists` is also false for an inaccessible path.

## Open

Bulk loading on these VMs caused needless elections: 31 in the seven minutes of the 20 GB load, and 42 in the six minutes of the second
1 GiB run. None changed the view or failed a request. The cause was not traced.
