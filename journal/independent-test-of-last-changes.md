# Independent test of the last changes of 0.4.0

A tester who wrote none of the code read the changes since 55764b2b, and tried to break them. All processes of a run shared seven cores. It found no loss, wrong answer or permanent wait.

## Found

All three are [known issues](../docs/known-issues.md). The first two also occur at 55764b2b.

| Issue | Evidence |
|---|---|
| `deadlocking_transactions_starve_call` | Beside transactions that lock two rows in both orders, a call waited for the whole load of 10 s, and in another mix for 15 s, with a lock wait timeout of 8 s. In the simulator one call was retried 82 times. It queues last after each retry, and then closes the next cycle. Making a repeated call win would give more transactions 1213, and was not tried. |
| `calls_of_counters_deadlock_each_other` | 36 clients committed 476 calls in 10 s at `REPEATABLE READ`, with 939 deadlocks, and 8,492 at `SERIALIZABLE`, with none. In the simulator 360 calls had 796 deadlocks with a foreign key, and 82 without. The cause was not traced. |
| `update_without_match_differs_in_conversion_error` | In 37 of 6,160 generated writes, one server refused a conversion or literal and the other did not. |

## Held

| Change | Test |
|---|---|
| The lock table | 159,000 further rounds of `LockModelTest`, with 70 commands, up to 12 transactions, and mostly increments, reservations and upgrades of one to six rows. A table that restarts before each command gave the same events, with no conflicting grant, cycle or lost wake-up. |
| Counters and calls | 71 clients on three nodes and a router sold out 1,200 events, read the counter back and moved money, through pauses, cuts, kills and emptied disks. No unit was oversold or refused while in stock, no two buyers read one value, and each call changed its rows and its session variable once. |
| Deadlocks | 100 random mixes of eight transactions, as calls and as statements, at three levels, with `KILL QUERY` and `LOCK TABLES`. No error 1205, and exact counters. |
| Foreign keys | Inserts of children raced with cascading deletions of three parents, during 156 table copies. No child was left without its parent, and no statement took more than 1.2 s. |
| `AUTO_INCREMENT` | 29 changes of the counter, alone and with a new column, index or copy, while a node was paused or cut off for 0.5 to 3 s and all nodes inserted. 72,777 ids were unique, in real-time order, and not below the requested value. |
| `FOUND_ROWS()` | After the 6,160 writes it was MySQL's in 3,585 cases, and refused with 1235 in 2,538, most of them updates without a match. Six kinds of writes kept their value, or its refusal, across a router's move. |
| The audit log | On a full ext4 volume of its own, also across a kill: audited statements got 1026 and had no effect, an unaudited user's DDL ran, and no record was cut or doubled. Each such DDL statement waits up to 0.2 s for the next attempt to write. |
| Backups | After an interrupted and a killed upload, a backup of 182 MB under writes restored whole from S3 after a prune, and from a directory. One flipped bit was refused, with and without the manifest. |
| The router | With a member paused or cut off for 1.5 s, the slowest read took 78 and 99 ms, and the member had its share again 10 s later. |

LZ4's direct buffers were only read: each transport has one set, of a fixed size. So was a standby's striped stream. Not tested: pools of replicas, the failover of a node that is usually slow, which may now take up to 300 ms, and the compaction budget.
