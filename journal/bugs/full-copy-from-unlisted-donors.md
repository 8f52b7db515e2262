# A full copy from donors that the joiner does not list never ends

**Found by** an independent test of recovery. Both peers of a member had been replaced, so its `blipdb.toml` listed neither. With an empty disk, each of its copies failed with "no progress for 1 s".

**Cause.** `TransferLinks` closed connections whose certificate named no listed member, after the donor had begun to send chunks on them. `DonorTimeout` took an unlisted donor for an unreachable one, and so gave
up after one second instead of twelve.

**Fix.** The transfer connections accept the members that the protocol's connections have accepted. Only a donor that is known to be unreachable gets the short timeout.

**Tests.** `ProtocolLoopTest.transferPathAcceptsAnUnlistedMemberThatIsConnected`, which failed before, and `DonorTimeoutTest.donorThatTheJoinerDoesNotListMayHaveABlip`.

**Cost.** The death of an unlisted donor is noticed after 12 s instead of 1 s.
