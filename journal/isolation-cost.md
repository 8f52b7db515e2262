# What SERIALIZABLE costs

SERIALIZABLE is the default, so that check-then-insert cannot oversell. It sends and certifies every key and range that a
writing transaction has read, which REPEATABLE READ does not.

Three nodes and the client on one 8-core VM, closed loop, alternating runs of 12 s on a new cluster. The second REPEATABLE
READ run is missing because its cluster did not start (a port was in use). sysbench had 48 connections and 4 tables of
100,000 rows with uniform keys.

| Workload | Level | Transactions/s | Aborted attempts |
|---|---|---|---|
| On-sale | SERIALIZABLE | 2,866 / 2,908 / 3,283 | 0.11 to 0.16% |
| | REPEATABLE READ | 2,918 / 3,100 | 0.11 to 0.12% |
| `oltp_read_write` | SERIALIZABLE | 1,821 / 1,788 / 1,880 | 6.7 to 7.0% |
| | REPEATABLE READ | 2,273 / 1,851 | 0.01 to 0.02% |

One earlier SERIALIZABLE run, without a partner, gave 2,416 and 1,550.

On the on-sale there is no measurable cost, because its writing transactions use only locking reads, which both levels
certify. `oltp_read_write` reads four ranges of 100 rows before it writes, and a concurrent change to any of them is a
real conflict. Its throughput differs by 0 to 20%, within the spread of the runs; the 7% of aborts is the cost that an
application sees. An application with wide plain reads in its writing transactions should choose REPEATABLE READ.
