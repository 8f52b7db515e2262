# FOR UPDATE returned a lock that was already revoked

**Found by** an independent check of client histories under faults: 7 of 20,550 grants.

**Symptom.** A waiter's node was paused and cut off at its grant. Another client locked the row and committed. The first client then received the old row.

**Cause.** Other nodes revoked the grant after 150 ms. Its node confirmed a late grant only if heartbeats showed that it was late, and a node that is cut off has none.

**Fix.** A transaction's grant is [no longer revoked](row-lock-lost-in-short-blip.md), so only an eviction can overtake it. A node repeats the request before it reports a
grant if, by its own clock, it sent the request over half of `eviction_timeout` ago. That now covers later locks, `NOWAIT` and `SKIP LOCKED` too.

**Test.** `RowLockTest.grantThatArrivesAfterAnEvictionIsNotReported`.

**Cost.** One more round after a wait of 5 s or longer.
