# A bulk load got 1114 while compaction was behind

**Found by** an independent test: a load got 1114 with 10 of 24 GB free, and 3 GB of headroom were back within minutes.

**Cause.** The reserve includes the backlog of compaction, and a write that met no headroom failed at once.

**Fix.** A member reports whether it can still free space: a pass over its backlog is running or has not been tried. A statement then waits before its confirmation, for at most a minute, and its wait starts that pass.
A volume with less than its margin free gives 1114 at once, as before.

**Test.** `DiskShortageTest`, and `SnapshotExpiryTest` for the wait of a statement.

On one real node with 600 MB, release 0.4.0 gave the first 1114 after 1,518 rows of 256 KiB, and took 132 more 12 s later. Now it came after 1,632 rows, and no more fitted (one run each). The load of 24 GB was not repeated.

**Cost.** The first 1114 of a disk that is really full comes after a pass, which took 8 to 10 s on volumes of 600 MB. Waiting statements keep their row locks. A compaction that outlasts the minute still ends in 1114.
