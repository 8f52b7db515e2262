# The router

## Problem

A blip cost the other nodes almost nothing, but the affected node's clients waited it out: on five machines at 12,000 transactions a
second, an 8 s pause gave them 9.5 s and a backlog of 70 s. A crash left commits with an unknown outcome. With remote clients, a node also
spent about half of its machine on one packet and one system call per statement. Both come from tying a client's socket to one node.

## Design choices

Each was decided by reasoning, and only the chosen option was built.

| Question | Options | Chosen, and why |
|---|---|---|
| What a channel carries | Decoded commands; the client's bytes | Bytes. The node runs its ordinary `Connection` on another `Transport`, so login, prepared statements and `LOAD DATA` exist once. The existing protocol tests passed through the router on the first run, except two about closing. |
| Pipelined requests | Forward all; one at a time | One at a time. Otherwise a commit's outcome would have to carry the responses of earlier requests that the router may have missed. A pipelining client pays a round trip for each request. |
| Where an outcome travels | A message to the router before the commit; the writeset | The writeset. A node that is cut off from the router can still commit, and the message would be lost. A `COMMIT` adds about 70 bytes. |
| What a fence names | A list of fenced streams; a whole channel; a watermark with exceptions | A numbered watermark with the streams that stay open. The latest fence replaces the state, so it is idempotent, needs no merging, and stays small. A channel survives a wrong suspicion. The same message discards old outcomes and renews the channel. |
| DDL in flight | The router guesses from the SQL; the node tells it | The node asks for a pin and waits. A mere notice could be lost after the DDL has started. One mechanism also covers half-sent results and large outcomes. |
| The port | A new one; the peer port; the SQL port | The SQL port, which application servers already reach. The group's membership lacks it, so nodes publish it through the log once a router exists. |
| Prepared statements in a replay | Replay `PREPARE` and `CLOSE`; attach the definition to each execution | Attach it. A replayed `PREPARE` that failed would shift the ids of all later statements. |
| Failure detection | Silence alone; an absolute barrier time; both against the best channel | Against the best. Every node's barrier stalls during a handover, and all are slow in an overload. |
| A read-only transaction | Always move; never move; probe first | Probe first. A direct connection never fails it with 1213, so it moves only if its replay matches. |

`Client.disconnect` first meant "the router may resume this session", with a second method for `KILL`. `COMMIT RELEASE` then left its
client connected. The default is now final, and only an unknown outcome or a lost lock asks for a move.

## Measurements

Five 8-core VMs for the nodes and five for the routers and clients, as they came, 3 to 5 ms apart, all buying from one database. Each
figure is one run.

| Build | Load | Result |
|---|---|---|
| First router, first shared ranges of ids | Closed loop, 7,500 connections | 12,300/s with 3 cores idle on each node |
| Ranges sized by the waiting statements | The same | 23,700/s; 31,000/s with 15,000 connections |
| The same | 20,000/s; pauses of 3 s (member), 3 s and 8 s (sequencer) | Blip p99 over all clients 186, 193 and 173 ms, against 184 ms for the whole run; first second 139, 241 and 226 ms; slowest 510 ms |
| Row locks in the log, first version | 20,000/s | Not held: 17,400/s, with the apply thread at 0.5 to 0.6 cores instead of 0.3 |

The first guess for 12,300/s was an unbalanced router thread. All threads were even, and the profile showed 34% of the node's event loops
in the id allocator, under one monitor. With that gone, the limit was the time of a barrier, 37 to 58 ms at saturation.

### Threads

At 2,500 transactions a second for each router, which is 33,000 statements:

| Threads | Router cores | µs per statement | Write p99 by router, ms |
|---|--:|--:|---|
| 4 (the nodes were still cold) | 1.40 to 1.59 | 46 | 160 to 731 |
| 2 | 1.03 to 1.30 | 37 | 76 to 91 |
| 1, saturated | 0.80 to 1.00 | 28 | 91 to 246 |

Nearly all of it is the kernel: a flight recording of 12 s had 23 samples in Java code. Fewer threads make larger batches, but peak load
is 78,000 statements a second for each of five routers, so the default stays at up to four. The nodes' CPU hardly changed.

### Weights

With weights that fell with the square of the latency, a node whose apply lagged (95 ms against 33) kept 11% of the sessions, and set the
p99. The fourth power leaves it about 1%. Every suspicion also reset a channel's weight for 5 s; the loss is now proportional to the
length of the failure. The two changes were not measured apart.

### The final series

The tables are in the performance page of `e44d2d8e`, and [later figures](peak-load.md) replace them. The run at 20,000/s was on `d6787370`, the saturation and the open loop at 12,000/s on
`fc2754cc`, and the rest on `5af013f7`. Links were cut with nftables on each machine, and processes paused with signals, at agreed wall-clock times.

- Batching did not cut the nodes' CPU as multi-statement requests had suggested: 809 µs per transaction against 834 with direct connections on `c513ed0`, where the
  target was 60%. With direct connections the same build needs 1,047, so the router saves 23%, and locks, replay and accounting cost about as much.
- The blips that miss at 20,000/s are mostly slow after their first second. The guess is that the returning node's catch-up and the routers' false
  suspicions take the remaining slack; no run separated them. A saturated run has 2,400 to 3,900 failover moves per router without any fault.
- The comparison with a pool behind HAProxy has no figure: HAProxy did not start on the client machines, and the run was not repeated.

### Larger batches

At 12,000 transactions/s a node received 25,000 packets a second from routers, nearly one for each statement: batches grow only once queues form. Two cores of each
machine were outside the node's process, so the guess was 65 µs a packet. Two ways to enlarge the batches were tried at 20,000/s, one after another on a growing database.
*Pacing* lets a channel write at most once in an interval. *Slicing* lays the nodes' weights on a line and gives each router thread a quarter of it, so that it uses two channels instead of five.

| Variant | Packets a second from routers, one node | Cores outside the node, mean of five | Event loops, cores | Write p50 by client, ms |
|---|--:|--:|--:|--:|
| Unchanged | 17,000 | 1.84 | 1.83 | 47 to 69 |
| Pacing at 1 ms | 9,800 | 1.85 | 1.94 | 73 to 111 |
| Also slicing | 6,600 | 1.70 | 2.01 | 84 to 107 |
| Slicing, and pacing at 2 ms | 4,600 | 1.77 | 2.10 | 113 to 128 |

The guess was wrong. The machines' network tunnel batches by itself and takes about 1.8 cores at any load, and the event loops' cost is per statement. Neither was kept.

### Logins

A login in progress could not move, so a client that connected in the first 60 ms of a blip waited for all of it, and a crash closed it. Exporting the
authenticator's state after each step would have needed a format for TLS, plugin switches and key requests. The router instead keeps the login's bytes and
repeats them. Only the nonce and the connection id are random, and the node signs those. If the second node's output differs from what the client has received, the client is closed.

### Memory

With 10,000 connections over TLS the router reached 573 MiB, of which 321 were native. Most of that was freed memory of the compiler and of handshakes.
Trimming the native heap every 5 s gave a peak of 480 MiB, and 434 without TLS. A soft heap limit of 128 MiB added nothing (497 MiB). One run each, on a loaded machine.

## What the independent checks found

| Fault | Fix |
|---|---|
| A statement on a worker could commit after its stream was abandoned, with an outcome that deleted the session's prepared statements | An ended stream commits nothing. |
| A read-only transaction replayed twice, in the probe and in the move, and the second could differ | The probe becomes the stream. |
| A router that was starved for half a second failed every transaction with a lock | Its locks are taken only for a waiter. |
| When the sequencer failed, the 150 ms for moving a lock included the election: 3 of 16 holders lost theirs, and one payment of 1,783 ran twice | A routed holder gets 400 ms. The experiment was not repeated on processes. |

## What a statement costs

In a profile at 70,000 statements a second on one thread, 50% of the router is the `send` to the client, which on loopback includes the client's TCP input, 10% the `recv` and 4% `epoll`.
Those two calls for each statement are the floor for a client that waits for each response. About 10% was Netty's write path, which the router now bypasses as a node does; that was not timed by itself.
The 380 µs of a transaction's 13 statements with twelve threads, against 150 to 200 with one on another machine, suggest that the rest is wake-ups. A Unix socket for clients and io_uring were not tried.
