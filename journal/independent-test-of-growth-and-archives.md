# Independent test of limited growth, the archive's backlog and full disks

## Found and fixed

| Defect | Evidence | Fix |
|---|---|---|
| `member add` never returned if a voter that the growth limit requires stopped after the change was committed. | `requestNamesARequiredHolder...` timed out. | The request fails after `eviction_timeout`, and names the voter and both remedies. |
| Four members never became five if one took 700 ms per sync: each joint membership returned to the old voters after 400 ms. | `changeCompletesIfARequiredHolderHasASlowDisk` timed out. | Each return doubles the wait. A fixed long wait would delay views behind every stalled disk. |
| A restarting member stopped all writes with its outdated report of a full backlog, although the archive had caught up. | `outdatedReportOfARestartedMember...` failed. | A report holds the seqno that must be archived instead of a flag. |
| Locks filled the pinned log without a bound while writes were refused, until every node would exit. | Two entries per `GET_LOCK` and per `FOR UPDATE` on real processes. | New locks get 1114 at twice the limit. Refusing them with the writes would end leader elections needlessly, and dropping the pin makes a gap. |
| A compaction that met a full volume stopped the node. | `CompactionExhaustionTest` failed. | RocksDB needs no `resume` for it: the error is soft, and it repeats the compaction. Only our check of its error count stopped the node. |
| The refusal of writes came and went with the free space, so `accept-gap` could find nothing to accept. | `absentArchiverStops...` failed on busy cores. | Writes resume only at two thirds of the limit. |
| Archivers waited silently for an absent member that held the only copy of their backlog. | Two archivers after full copies. | A warning. The wait is right. |

A failed write of the binary log never stopped the node; `LogCopy` discards the files. A memtable flush or MANIFEST write that fails still does.

## Held, on real processes under load

- Growth from 3 to 9 by the manual, removal down to 3, and two replacements of dead members. Both refusals named the option that lifts them.
- Two of five volumes restored to before the growth, and three of nine to after a confirmation, each with a reboot of all: none served early. A reboot of all with two empty disks, during an addition, resumed. None of 6,850 acknowledged rows was lost.
- With one of two archivers down, 160 MiB were written beside a 512 MiB volume without an error, and the logs stayed at 11 MiB. After both archives failed and both archivers took full copies, a restore had all 5,021 acknowledged rows.
- Seven commands refused a URL or `-` as a path, and created nothing.
- During a partition, the cut-off archiver refused `accept-gap`, the majority accepted it, and the gap was reported afterwards.
- A single founder that 0.3.0 had grown to three was restored after the upgrade, with a file that lists all three. It exited with a message and served nothing.

Not run: retention for members on a small volume, and the history check with the changed `forceFullCopy`. Seeds 1 to 2,000 pass.

## Promises

Restored founders whose files list later members still wait if their log is below cluster version 5. At version 5 the limit protects them, and after a false `--confirm-no-earlier-snapshots` their files no longer do.
The manual excluded every rollback to before a change by an earlier release, which was weaker than the code and than 0.3.0; it is corrected.
A remount of the data volume now counts as a reboot, so it needs all members where 0.3.0 needed a quorum. That is the price of the stale witness's fix.

## Changed tests

| Change | Verdict |
|---|---|
| `Progress` exempted a newcomer at the growth limit. | It hid the first defect's state. The simulated operator now follows the status, and the newcomer must commit on the bare quorum. |
| `confirm-disk` while the newcomer of a confirmed change is stopped | Right: a snapshot may predate its vote, and 0.3.0 waited there too. |
| The 500 ms variant of `forceFullCopy`, unchanged | It could no longer force a copy, so it stops the joiners instead. Simulated logs without retention now have no free space, which restores full copies by members of the view. |
| `DonorDiskTest` stops its joiner. | As strict: its subject is the donor. |
| `failDevice` repeats until the size is 0. | Stricter than the original. |
