# Independent test of replicas, standbys and statement limits

Real processes in network namespaces, on an overloaded machine, so no timing was judged.

## Found and fixed

| Bug | How it showed | Fix, and rejected options |
|---|---|---|
| `REVOKE` returned while a replica still answered with the old privileges | A replica was cut off, and a second process with its configuration took over after 0.5 s of silence. `REVOKE` returned in 0.3 s, and an open transaction on the first process went on reading. By the code, a new replica with a removed one's id ended the wait too. | The successor is admitted after 60% of `eviction_timeout`, when the predecessor's last barrier has expired. A graceful restart does not wait. Waiting in the account statement instead would also delay it after every ordinary eviction. |
| A lagging standby promoted itself alone | Each standby took the new members from its own log. One that stopped before two others were generated became the only member, and served its short log. | `--standbys` names them all, and a standby whose log lacks one refuses. It replaces `--without`. The standbys need not reach each other at that time, so they cannot be asked. |
| `CALL` evaded `MAX_STATEMENT_TIME` | A loop ran for 6.5 s under a limit of 1 s, because each step had its own timer. | The limit counts from the call's start, and no handler can continue after it. |

Not changed: DDL that exceeds `MAX_STATEMENT_TIME` often fails with 1317 instead of 3024. It has no effect in either case.

## Held

| Promise | Trial |
|---|---|
| Fresh reads; no lost or repeated commit | 3 members and 3 replica processes: 5,111 reads, and 5,102 acknowledged, 1,278 failed and 3 unknown transactions. The faults were a pause until eviction, a partition, two processes with one configuration paused in turn, an old disk, an empty disk, a removal and a reused id. |
| `REVOKE` waits for a paused or removed replica | It took 10.4 s and 9.2 s, and the replica's next read got 1047. |
| A replica that lost its locks cannot commit | 3 cases: paused, replaced and removed. |
| A removed replica is refused after a restart | With its id in use by a new one. |
| Promotion keeps the longest log and the accounts | Logs that ended at seqnos 8 and 11, with the old member running again. A repeated command is refused. After one of the two new members lost its disk, both answered 1047 and neither gave a wrong answer. |
| Lock holders never wait for `MAX_CONCURRENT_STATEMENTS` | 45 pairs of a holder and a waiter (DML, DDL, `LOCK TABLES`, `FLUSH`), and 16 concurrent calls, at a limit of 1. |
| A timeout never denies a commit | 7,200 writes and 80 definitions under limits of 1 to 10 ms. Exactly the acknowledged ones had an effect. |

After the fixes, the first trial was repeated with 8,845 acknowledged transactions and no violation. `LOCK TABLES` waited 10.4 s for a paused replica, whose next read got 1047.

Not tried: a replica with a small heap or full disk, log retention behind a slow standby, a rotation of the authority,
`encryption.key` and routers after a promotion, a copied certificate, and a second process with a *member's* configuration during `REVOKE`.

## Changed tests

ConnectionIdsTest follows the wider node id and gained a case. RandomSimulationTest only gained seeds, and MembershipPlannerTest a constructor argument. None of the three became weaker.
The fixes above added `--standbys` to the commands in StandbyPromotionTest, ReplicaPoolTest and PromotionScenario, and changed no assertion.
