# The archive gets a gap during an outage of its volume

**Found in** the project's own records. Narrowed, and still open.

**Cause.** The log discarded unarchived entries at `log_retention`, however much space was free.

**Fix.** The log keeps the archive's backlog beyond that budget, from the start of the process on, up to the limit that already keeps it below a third of the free space. It keeps at most 4,096 segments of it, because
each new segment rewrites the manifest.

**Why a gap remains possible.** The outage can last any time, and the data volume is finite. At some point a node must discard entries or refuse commits, and commits never wait for the archive. A node that
needs a full copy never receives the missing entries. In both cases the archive of another node fills the gap, if it is on another volume.

**Tests.** `ArchiveOutageTest.backlogOutlastsLogRetentionAndARestartAndIsDiscardedOnceArchived` failed with "has a gap". `backlogOutlastsTheFreeSpaceOfTheLog` is expected to fail.

**Cost.** During an outage the log can take up to a quarter of the volume instead of a tenth. It shrinks as the data grows.
