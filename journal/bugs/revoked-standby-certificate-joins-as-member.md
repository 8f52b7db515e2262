# A revoked standby certificate joins as a member

**Found by** an independent test (`revoked_standby_certificate_joins_as_member`).

**Cause.** A promoted standby keeps its certificate, so a member accepted any standby's certificate with the right name, whatever its id and generation.

**Fix.** The certificate must have the id from which the member's is derived, and a later generation than a revoked standby of that id and name.

**Limit.** The roster keeps one revocation for each id. If the promoted cluster gives that id to another standby and removes it too, the earlier name is forgotten. Comparing generations without the name would lock the promoted member out.

**Test.** `PeerAddressTest`.
