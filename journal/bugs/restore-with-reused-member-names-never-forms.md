# A restored cluster with some of the old names never forms

**Found by** an independent test of restores. A backup of node1, node2 and node3 was restored into node1 and node3, on node3. No node became ready. Release 0.2.0 was not affected.

**Cause.** The joiner's full copy has the backup's membership, in which the origin's id has another name. Since [the log decides the names](reused-member-id-blocks-restart.md), the joiner refused the origin's
certificate and never got the new cluster's first entry. It preferred its file only if its own name was missing from that membership.

**Fix.** Until its log is current, a member also prefers its file while the membership belongs to another cluster id than its own, which covers forced recovery too, or lists its name under another id.

**Test.** `RestoredMembersTest`. Without the fix it had not ended after 150 s; with it, it took 35 s.

**Cost.** None known.
