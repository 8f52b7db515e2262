# Privileges without a barrier

## Problem

Since [a revoked account could commit](bugs/revoked-account-commits-after-blip.md), every later statement of a transaction waited for a read barrier, only to prove the local accounts current.
That was 3 of the 7 rounds of a hold, and all but one round of an ORM's reads.

## Options

| Option | Verdict |
|---|---|
| Check privileges after the lock grant | Saves the barrier of writes only. Plain reads keep theirs. |
| The change waits for every node of the view, and a node trusts its catalog under a lease | Chosen. Logins already worked like that. |
| Also certify the account, its roles and the definers with every writeset | Not built. It fails a write that *preceded* the `REVOKE`, which MySQL commits and `CurrentPrivilegesTest` asserts. A password rotation would replay every open transaction of the account, and each writeset would grow. |
| Check at commit only if the node has left the view since the transaction's first such write | Chosen. A change cannot return without a node that stays in the view, and a commit fails if its node leaves. So the lease, which is a clock, protects reads alone. |

## What else relied on that barrier

| Case | Now |
|---|---|
| `LOCK TABLES`, `FLUSH TABLES WITH READ LOCK`, changes of views | They wait for the view too. Any statement that has written a view's or an account's record does, so `RENAME TABLE` and `DROP DATABASE` need no rule of their own. |
| `SKIP LOCKED`, the sources of a write, `IGNORE` | They read the latest commits without locking them, and only the barrier had made the local ones the latest. The design had missed these. `SKIP LOCKED` keeps the barrier, and the others get one at validation unless they send a lock request. |
| A denial | The statement is planned and executed again after a barrier. A follower's account statements, a killed `GRANT` and `read_only = OFF` do not wait for the view. |
| 1452 and other errors | The validation of a statement without writes has a barrier of its own. |
| `read_only = ON`, DDL | They rewrite the descriptors, which every commit certifies. |
| `AUTO_INCREMENT` | Its order is promised between transactions, whose first statement has a round. |
| Revoked row locks | A revocation needs `eviction_timeout` of silence, twice the lease. |
| `KILL`, sequences, preparations | They keep their own barriers. |

A wrong guess: "the statement has a table that it only reads" does not identify a write with a source, because the target of an `UPDATE` is bound as one too. The test of rounds showed it.

## Result

Round trips of an ORM's transaction of four reads, a locking read and three writes, from its latency at 2 and 10 ms between five nodes. All processes shared three cores, which inflates the routed figure. One run each.

| Build | On the sequencer | On another member | Through a router | Its latency at 2 ms |
|---|--:|--:|--:|--:|
| 0.3.0 | 13.3 | 15.7 | 19.9 | 59 ms |
| With this change | 6.3 | 8.8 | 10.6 | 40 ms |
| With weak locks too | 2.8 | 4.1 | 4.0 | 22 ms |

By itself it takes a hold from 7 rounds to 4, and a purchase from 9 to 5. `StatementRoundsTest` asserts the rounds of each statement.
