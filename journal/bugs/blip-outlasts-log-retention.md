# A blip outlasts the log of a small volume

**Found by** the author of [the incremental recovery record](flush-of-long-keys-stops-full-node.md), and traced by an independent test of it.

**Symptom.** A member answered 1047 after a pause of 7 s, during deletions on full volumes of 450 MiB. It repeats on empty ones if the others commit 100 MB during the pause,
also before that change and in release 0.2.0. On volumes of 4 GiB it did not.

**Cause.** The log discards flushed entries beyond `log_retention`, even if a member of the view lacks them. That member leaves the primary component for a full copy.

**Fix.** Each member keeps what another member of the view has not both logged and applied, in up to half of the log's size plus the free space. Eviction ends that.
The log now also trims once a second without a commit, so space returns although writes are refused.

| Limit | Result |
|---|---|
| A quarter, as for the archive | Rejected by arithmetic: about 120 MB on the test's volume, for 150 MB of commits. |
| None | Rejected. The cluster passes over a volume that is full of other files than the store, so a small member would exit to spare another a full copy. |
| Half | Chosen. Beyond it the space does not exist, and one member's full copy costs less than error 1114 on all. |

**Tests.** `LogRetentionTest`, which was an expected failure, and `SegmentedLogTest`.
