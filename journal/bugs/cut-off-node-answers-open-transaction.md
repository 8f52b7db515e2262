# A node without a quorum answered an open transaction

**Found by** an independent test, as `cut_off_node_answers_open_transaction` and `lease_misses_pause`.

**Symptom.** For 5 s after a cut, a node answered the later plain reads of a transaction, and its writes that claim nothing. After a suspension that the monotonic clock missed, an evicted node did so with old privileges.

**Cause.** Later statements [need no barrier](../privileges-without-a-barrier.md) under a lease that was sized only for the eviction, and measured only by `System.nanoTime`.

**Fix.** They also need the `QuorumLease`: a quorum has answered a round that began in the last 200 ms. Otherwise they wait for a barrier, so a blip only delays them. `LeaseClock` measures this lease, and those of
`ViewLease` for privileges and logins, by the greater of the monotonic and the wall-clock age.

| Option | Verdict |
|---|---|
| Count from the round's end | Rejected. Replies that were buffered during a pause would give a new lease behind a cut. |
| Shorten the `ViewLease`, which waits for the applier | Rejected. Each later statement on a node that lags by 150 ms would wait for that lag while it holds its locks. |
| Use only the reply of the quorum | Rejected. Members also answer an evicted node, which has not applied the latest `REVOKE`. Both leases are needed. |
| Renew only when a later statement finds the lease old | Rejected. A transaction that begins with a lock request has had no barrier. Renewals that only later statements started cost one in `StatementRoundsTest`, so first statements start them too. |

**Cost.** Up to 20 more rounds a second on a node that has transactions but few barriers. The first transaction after 10 s without one can wait for one more round. So does every later statement if a round takes over 140 ms.

**Remains.** A cut is unnoticed for up to 200 ms. If both clocks miss a pause, the rest of that lease follows it.

**Tests.** `OpenTransactionQuorumTest`, `QuorumLeaseTest`, `ViewLeaseTest.leaseEndsInAPauseThatTheMonotonicClockMisses`.
