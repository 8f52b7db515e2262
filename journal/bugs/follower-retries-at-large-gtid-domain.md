# A follower retries for ever at a `gtid_domain_id` of 2^31 or more

**Found by** an independent test, as a lead. `Last_IO_Error` was `For input string: ""`.

**Cause.** The client library keeps its own GTID set, reads the domain as a signed number, and then cannot parse the GTID. Correcting the number in our deserializer had no effect, because the library runs its own beside it.

**Fix.** `SourceClient` turns that bookkeeping off. `TransactionAssembler` already tracks the position, and the library never reconnects.

**Test.** `SourceDialectTest.largeGtidDomainIsFollowed`.
