# A standby that missed the promotion stops the new cluster

**Found by** an independent test (`returned_standby_stops_promoted_cluster`). The standby with the longest log was lost before the first start, and later added with its directory. The healthy members exited as diverged, or answered 1047 for good.

**Cause.** It derives the same cluster id, and its log of the former cluster had the higher epoch, so the members fetched from it. With that fixed, they still took its committed seqno as their target of catch-up.

**Fix.** A promotion raises the epoch by 2^52, the sum of about 500 cold starts, so every entry of the new cluster outranks the former one's. The highest commit of the peers is the highest position, not the highest seqno.
The returned node now stops as diverged, and the others serve.

**Rejected.** A cluster id that depends on the file's members: standbys that start before and after the deletion of a table would disagree.

**Tests.** `ReplicaLoaderTest.promotedLogOutranksTheLaterEpochsOfTheFormerCluster`, `PeersTest`.
