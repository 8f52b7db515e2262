# Verifying the router

## Problem

A router repeats requests on other nodes, so a mistake in it commits twice or fails a session that it promised to keep. The first tests had one
replica, one fault at a time, and no load.

## Options

| Option | Result |
|---|---|
| The router core against a model of a node | Not built. Most of the protocol is on the node's side, and a model would repeat its author's assumptions. |
| The core against the production endpoints and sessions in the simulator | Chosen. It needed a Netty event loop on virtual time, and one clock read in `BarrierProbe`. About 3 s a seed on a loaded machine. A router whose fences cover no stream commits a row twice within the first few seeds. |
| The history check through routers | Also chosen. It found both faults below, in 7 rounds on 3 nodes, and the simulator's first 300 seeds found neither. |

In the simulator a worker thread takes no virtual time, which hid the first fault, and its first workload had no rule for read-only transactions.

## Faults found

**An outcome described a closed session.** When a router abandons a stream, the node closes the connection and its prepared statements. A statement on a
worker thread could still reach its commit, and be ordered before the fence. Its outcome listed every statement as deleted, so the router deleted them, and the
client got error 1243 from then on: 371 of about 390,000 operations. A stream that has ended now commits nothing. A first regression test passed without the fix,
because its statement never left the event loop.

**A read-only transaction got 1213 in a blip.** The router probed another node with a replay, closed the probe, and replayed again for the real move.
A commit between the two snapshots made the second replay differ: once in 20,000 operations.

| Option | Assessment |
|---|---|
| Resume for real, and return to the old stream if the replay differs | The resumption has already taken the named locks, and closed an earlier session on the same node. |
| Replay again at the probe's snapshot | Needs a way to begin a transaction at another's snapshot. |
| Keep the probe, and promote it after the fence | Chosen. It also saves a replay. |

## Memory

With default settings and 10,000 connections that each read 2 KB, the router's resident memory was 384 MiB, of which 333 MiB when idle. With another
10,000 over TLS afterwards in the same process it was 522 MiB. One run each.

## Open

On a machine with seven times more runnable threads than cores, the client tests through a router and three nodes showed what false suspicions cost: about
one move for every four requests in a history check, generated ids skipped by repeated inserts, and error 1213 in Flyway and Hibernate after an uncontended `FOR UPDATE`,
probably because its lock expired 300 ms into a move. Those tests now use one node, since they check the protocol and expect neither.

A client that is greeted by a node just as it is cut off logs in against that node's last catalog. The session cannot move until a barrier confirms the
login, so its first statement waits and may get 1047: 2 of 650 seeds. Moving it would need the password proof to travel with the signed state.
