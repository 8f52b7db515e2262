# A peer's certificate was not compared with its member id

**Found by** a review of recovery, by reading. Confirmed on real sockets with `ProtocolLoopTest`.

**Cause.** `PeerLink` compares the certificate with the member's name only if it has an address for that id, and never did so later. A node listens before it has read its log, so
any certificate of the cluster's authority that connected in that time could speak for any member. For ids that the log does not list, the gap was permanent, and included
the certificates of routers.

**Fix.** Each connection keeps its subject, and is closed when an address with another name is set. Frames reach the protocol only after that first happens. Without an
address, only a member's kind of subject is accepted. Unlisted members must stay possible: one that was added in this node's absence may be the only one left.

**Searched.** `TransferLinks` accepts only listed names.

**Tests.** `ProtocolLoopTest.certificateThatWasAcceptedBeforeTheMembersWereKnownIsCheckedWithThem` and `certificateOfARouterIsRefusedForAnUnlistedMemberId`.

**Cost.** None on the data path.
