# The archive gets a gap during an outage of its volume

**Found in** the project's own records. First narrowed, then closed as the last section describes.

**Cause.** The log discarded unarchived entries at `log_retention`, however much space was free.

**Fix.** The log keeps the archive's backlog beyond that budget, from the start of the process on, up to the limit that already keeps it below a third of the free space. It keeps at most 4,096 segments of it, because
each new segment rewrites the manifest.

**Why a gap remains possible.** The outage can last any time, and the data volume is finite. At some point a node must discard entries or refuse commits, and commits never wait for the archive. A node that
needs a full copy never receives the missing entries. In both cases the archive of another node fills the gap, if it is on another volume.

**Tests.** `ArchiveOutageTest.backlogOutlastsLogRetentionAndARestartAndIsDiscardedOnceArchived` failed with "has a gap". `backlogOutlastsTheFreeSpaceOfTheLog` is expected to fail.

**Cost.** During an outage the log can take up to a quarter of the volume instead of a tenth. It shrinks as the data grows.

## Closing

Writes now get 1114 at that limit, until an archive returns or the operator runs `backup accept-gap`. The members exchange one number, the covered seqno, and each log keeps what follows it at any size.
An archive never skips an entry after that seqno, so the end of any archive is a valid value for it and the members simply take the maximum.

| Source of a gap | Now |
|---|---|
| Free space, or 4,096 segments | Any running member that reaches either limit stops the writes of all. |
| The archiving member is down | The others keep the backlog. |
| Restarts | The file `archive-coverage` holds the seqno and the archiving members. Its pin precedes the start of the group. |
| A full copy | The archiver fetches the entries from a member's log. It waits for an absent member that may hold the only copy. |

| Rejected | Reason |
|---|---|
| The highest archived seqno, with archives that may skip | After a full copy, a second archive would cover entries that only the first, unavailable one still needs. |
| A field in `ResourceReport` | The fetch needs messages anyway. A channel of its own, used from cluster version 5, changes nothing that 0.3.0 reads. |
| Pinning at cluster version 4 | Members of 0.3.0 would keep writing, and fill the volume of an upgraded one. |
| The seqno as a replicated entry | Each advance would be a new entry to archive, so an idle cluster would never be idle. |
| Letting deletions pass, as on a full disk | They add to the backlog and free none of it. |

Locks, `DROP`, `TRUNCATE` and other bookkeeping still add small entries while writes are refused; three quarters of the space remain for them.

**Tests.** `ArchiveOutageTest`, `ArchiveCoverageTest` and `SegmentedLogTest`.
