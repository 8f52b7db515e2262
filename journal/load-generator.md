# The load generator and the fault rig

## Problem

Peak load is about 400,000 statements a second: 30,000 transactions of 6 or 7 statements and 200,000 reads. Five
nodes and the client share one 32-core machine, so the client has 7 cores, or 17 µs a statement with the kernel's
share. It must also prove that each answer was right, or a fast wrong system would score well.

## Choices

| Question | Choice | Why |
|---|---|---|
| Client | A small asynchronous text-protocol client on Netty; JDBC only for loading and verifying | The dependency research measured 26 to 30 µs a request for blocking sockets on virtual threads, above the budget. A JDBC variant was not built. |
| Skew in a long run | 100 events on sale with Zipf demand; an event that is 70% taken passes its rank to a new one | The top event gets 19% of the holds and would sell out in 3 s, after which the run would be uniform. |
| Seat choice | Popular seats that look free to the client | About 0.7% of transactions collide at saturation. "First free seat" is the separate `hot-event` benchmark. |
| Double sale | No guard in the UPDATE and no unique key on the seat | Either would hide a broken isolation level. |
| Stale read | Each row has a version; a read must show at least the number of commits acknowledged before it was sent | Checks every read at full rate in constant time. |
| Failed but visible | Each attempt of a hold has its own booking id | A retry under the same id would cover the evidence. |
| Network faults | A router namespace with one nftables set | One call changes all links at once, and a drop in the forward hook is silent for the sender. |
| Disk stall | `fsfreeze` on a loop volume per node, only in runs that stall a disk | Other runs then measure the real disk. |

## What went wrong

- The first rig began at full rate on cold JVMs and injected blips on a fixed schedule. On a busy machine at 15,000
  transactions a second it reported a blip p99 of 58 s with a commit gap of 177 ms: it had measured a backlog from
  before the blip. The rate now rises during the warm-up, and a blip waits up to 20 s for queued requests to drain.
  The wait is printed, since it is the part of a recovery that the 10 s observation does not cover.
- The first test of the verifier tampered with a past booking, which no run verifies, and so found nothing. The test
  was wrong; it now tampers with a booking of the run.
- Galera joiners were first given a forged common start position, then `wsrep_sst_method=skip`, to avoid a copy. The
  first still ran rsync and failed; the second never became ready. They copy with mariabackup.
- Separate machines could not host the clients. Their network is a user-space tunnel: one 8-core client machine
  reached 4,400 transactions and 29,000 reads a second against five 8-core nodes, and a client on each node's own
  machine reached 14,700 and 98,000 in all (commit `de00fd2`, one run each). A link carried 67 MiB/s.
- With 480 and 1,280 threads sysbench reported a p99 of 0.4 to 6 s and falling throughput for BlipDB and Galera alike.
  With its Lua compiler off, the p99 of one such run fell from 0.7-1.9 s to 0.3-0.4 s, so the comparison turns it off.
- The client was the limit several times before anyone looked at its CPU. A request costs it 12 to 25 µs, three quarters in
  the kernel, and more at low rates, where each response wakes the thread. Three threads saturated at 11,000 transactions a
  second, and one thread built a backlog at 2,000. The default is now a thread for each 750, up to seven.
- That did not end it. `compare` kept six threads on seven cores, so a client utilization of 86% looked like headroom and was
  saturation. It showed when a server that used 8% less CPU per transaction was no faster: 20,136 / 21,523 / 20,124 a second at
  `8732fe6`, with 3.7 of each node's 5 cores busy. The first published on-sale figure, 23,114, was therefore a lower bound.
  The client's profile is 67% kernel (`send` 47%), so bypassing Netty was not built. The comparison now gives the nodes four
  cores and the client twelve, and prints how many the client used.
- Three test JVMs each chose free ports from a random start in one range. The ranges overlapped in one run of the suite, and
  nodes failed to bind. A process now reserves a block of ports by listening on its first.
