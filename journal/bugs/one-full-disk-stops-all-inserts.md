# One full disk stopped the inserts of all members

**Found in** the project's own records, as `one_full_disk_stops_all_inserts`. When the store outgrew the smallest volume, every node answered 1114, although the others were a quorum with room.

**Cause.** By [design](../disk-space.md) the smallest disk was the limit, since the only alternative was to let that member exit with `ENOSPC`.

**Fix.** `FullMemberPolicy`. Writes ignore one member's disk while all others report that they are primary and have a tenth of their volume as headroom, and are a quorum. Once full, that member drops every
group message but the resource reports. To the protocol this is a partition, so it acknowledges nothing that it lacks, and no new state needed a proof. The reports tell it when to return.

**Test.** `FullMemberTest`, `DiskShortageTest` and `SimulatedWriteLimitTest`. `DiskSpaceTest` required the old behavior, and now has two small disks of three.

On real processes, with 950 MB for one member: 550 MB of inserts and 8,904 routed transactions had no error, and the slowest took 1.9 s with everything on two cores. After `kill -9` of a second member the full one returned,
reads worked and an insert got 1114. It left again, stayed out after a restart, and was ready 3 s after it had got space, 200 MB behind, with the same checksum.

**Cost.** The cluster tolerates one fault fewer while the member is out, and a client with `INSERT` can cause that. The member's direct clients wait for `eviction_timeout`, as in a partition.
Deleting data brings it back only if it can store its backlog up to the deletion.
