# Replicas and standbys

## Problem

Nine members commit no more than five, because every member talks to every other, and a member of weight 0 still votes. Reads could not be scaled out, reports shared the machines of the on-sale,
and no supported copy existed in another region. The code calls both new roles *learners*, since `Replica` already means any node's copy in `replication.node` and `group.state`.

## A separate protocol

| Option | Assessment |
|---|---|
| A member without a vote | The catch-up of a newcomer is most of it. But statuses, probes and acknowledgements stay all-to-all, each set of members is a `long`, and one wrong filter in `Peers` would count a replica. Not built. |
| Replicas talk to all members, and run barriers themselves | Linear, but each replica's round costs a quorum of members, and each needs every acknowledgement. Not built. |
| One *upstream* member for each learner (chosen) | It pushes committed entries, adds the replica's barriers to its own rounds, and forwards submissions and direct messages. A read costs one more hop, within the zone if possible. |
| A tree of replicas | It would save the members bandwidth, and add a hop and a failure to each read. Learners feed each other only after a full copy, where the donor's pinned log may be the only one left. |

Learners live in `LearnerPeers`, which no quorum rule can see. Their logs hold only committed entries, so they are never truncated, need no witness, and may be empty, old or damaged at any time.
The upstream keeps nothing that another member would need. The replica repeats its barrier round, and its `Outbox` is the members' own: the upstream passes on their heartbeats, from which it finds the sequencer.
The upstream sends a replica's data to all members, as for its own broadcasts, or the sequencer would relay every write of every replica.

## Identity

Origin ids are in fragments, lock tables, routers' addresses and `AUTO_INCREMENT` reservations, mostly as one signed byte. Learners therefore take 64 to 127, and no format changes.

| Option | Assessment |
|---|---|
| The sequencer assigns an id at the first start | Every layer takes its id at construction, so it needs a protocol before the node opens. Not built. |
| Ids are never reused | 64 in a cluster's life. |
| The output directory assigns an id and a *generation* (chosen) | Reusing an id is like replacing a member's disk, which the upper layers already handle. The log keeps one revocation for each id, so it stays bounded. |

The generation is the time of issue. A counter would start again in a new output directory, where the revocations of a restored backup would hit new replicas.
Role, id and generation are in the certificate's subject, so editing a file cannot undo a revocation, and neither can `certificate reissue`.

A connection id had 6 bits of member id and 25 of counter, and some drivers read it as signed. It now has 7 and 24. A member keeps the lower half of its former range, so a session from before an upgrade collides with nothing.

## The view

A replica is in the view, since its locks, commits and account statements need the same fencing as a member's. It asks for that only while it is nearly current, and withdraws once it lags by `eviction_timeout`.
A member enters first and catches up afterwards, which would let every new replica block account statements for its whole catch-up.

Members gossip the reports of their learners, so any sequencer can register, admit and evict. A replica's barrier needs an upstream with a quorum, which has a route to the sequencer. It is therefore not evicted within half the timeout
of a barrier, which is what the check of privileges without a barrier assumes. A replica with another `eviction_timeout` would break that, and is refused.

## Changing the upstream

Silence, isolation from the other members and a stalled catch-up looked like three detectors. The first two are one number: how recently a quorum has answered that member, by the replica's clock. It varies by two heartbeats, so
a member is left when another is three ahead. The others are polled every 100 ms, and every 20 ms from the first doubt. In the simulator no transaction on a replica takes 250 ms in any blip of any member.

## Promotion

| Option | Assessment |
|---|---|
| `node recover` on the longest log | The operator compares logs under pressure, and the others take a full copy. |
| One command that coordinates running standbys | It needs a second agreement protocol, and a restart within the process. Not built. |
| Each standby appends the new membership itself | The epochs, not the lengths, would decide which log wins. |
| Each standby rewrites its configuration, and reads the old memberships as the unformed new one (chosen) | The existing unanimous election then copies the longest log, and its first entry founds the cluster. |

The new cluster id first came from the old id and the members' names. A second drill with the same names would have repeated it, and deleting a lost standby's table would have changed it. It is now a hash of the standbys' generations, kept in their files.
A standby keeps its certificate as a member, because the authority's key may be in the lost region.

## Pools

A pool without a working replica could fall back to the members. Then the failure of a report machine would put the reports on the on-sale, so it does not. Each pool has router cores of its own, with channels to the members for
discovery and fences only. Channels are judged within their pool: against idle members, a pool that is merely busy would look failed.

## Measurements

Three members shared two to four cores of a busy machine, so these show only that nothing is far off.

| Case | Result |
|---|---|
| Members' CPU at 500 transactions/s, three replicas without clients, three alternations of 10 s | 1.34, 1.49 and 1.46 cores with them; 1.48, 1.51 and 1.53 with them paused and evicted. The cost is below the noise. |
| Lag of a standby behind a proxy that adds 80 ms, at 1,000 transactions/s | Median 106 ms, at most 116 ms |
| The same during bulk inserts of 44 and 57 MB/s, for 4 s each | At most 125 ms |

The proxy ends each TCP connection, so it does not show the limit of the send buffer. With Linux's default of 4 MB that is at most 50 MB/s at 80 ms for one connection.

One run each of `scripts/measure-replicas` at 04ee00ff, on a quiet 32-core machine:

| Case | Result | Target |
|---|---|---|
| 200 reports in their own pool, at 7,000 transactions/s | Write p99 54.7, 49.3 and 54.1 ms alone; 56.6, 60.9 and 59.1 beside them: 9% more | 20% |
| A standby at 80 ms over real TCP, at 15,000 transactions/s | **A lag of 16, 19 and 30 s** in three phases of 20 s | 1 s |

The cause was [the feed's window](distant-standby.md); the rest of this paragraph was the first guess. The standby receives 1.4 KB for each transaction, so 21 MB/s there and 42 at the peak load. A plain TCP stream over that link carried 31 MB/s, and 195 with a send buffer of 32 MiB.
So the backlog of the initial bulk load drains slowly, and the script then kept only 256 MiB of log, or 12 s, which may have forced full copies. It now keeps 4 GiB. At 2,500 transactions/s the lag was 0.12 s.

## Twenty replicas on their own machines

One run of d4fdd253: 5 members, 20 replicas and 20 clients with routers, 8 cores each, on hosts that stole up to 3.5. The on-sale ran in a closed loop with 40,000 connections and 33 reads for a write.
The replicas were paused from 95 to 103 s; half were killed at 140 s and the rest at 190 s. No request failed and there was no election, but **replicas lowered the capacity**.

| Replicas | 20 | 10 | 0 |
|---|--:|--:|--:|
| Reads/s | 480,000 | 600,000 | 690,000 |
| Writes/s | 14,000 | 18,500 | 21,000 |
| Write p99, s | 1.9 | | 0.35 |
| Statement restarts/s | 8,350 | 9,460 | 67 |
| Routers' failover moves/s | 2,330 | 730 | 56 |
| Routers' latency to a member / a replica, median ms | 55 / 81 | 48 / 72 | 42 |
| Barrier rounds/s of a member / a replica | 390 to 500 / 35 to 52 | 450 to 580 / 47 to 57 | 490 to 680 |

### Writes stalled for a second, every few seconds

The cause is the [queue of `AUTO_INCREMENT` reservations](auto-increment.md#twenty-five-nodes). Waiting for one restarts a statement, and there were 0.58 restarts for a commit against 0.003. The insert into the only table
with generated ids was 61% of the logged slow statements. Row lock waits were 130/s against 55, too few to stop all clients, and the stalls ceased while the replicas were paused.
The simulation reproduces it, with an assumed 100 ms for a reservation (a lock took 35 ms and a commit 38), and no longer does after the fix. The fix has not run on such a cluster.

Locking reads of seats were another 36% of the slow statements. A guess: they waited for transactions that were stalled in that insert, or whose sessions had failed over.

### A replica served 10,000 statements a second, with 3.4 cores idle

The stage timers were captured only on the members, so this rests on the counters. In a closed loop a node serves its sessions divided by their latency, and the routers give sessions by the inverse fourth power of the latency.
At 81 ms against 55 that is 0.23 of a member's sessions; a replica had 0.19. So a replica was not saturated, but slow even when nearly idle.

| Cause | Evidence |
|---|---|
| A replica's round contains a member's, and two more messages through that member's busy threads | A member's queue, round and commit took 20 ms. Two rounds in flight at 47 a second make a replica's about 43 ms. |
| A replica had at most two rounds in flight, so a read first waited for one to end | 47 rounds a second against a member's 470. That wait is at least 10 ms on average, against the member's measured 1.5. |
| Balancing by latency keeps the members busy, and their load is part of every replica's latency | Follows from the first row: no load makes a replica's barrier faster than its upstream's. That relieving the members would raise the total is a guess. |
| Routers took slow replicas for failed ones | The failover moves above, without any fault. Each costs a replay. Stolen cores or the two rounds may be the trigger; not shown. |
| Every replica applies every write | It used 1.6 to 2.7 cores, even for 1,700 statements a second. This bounds the gain, but did not bind here. |

A replica now starts a round at each tick of 5 ms while others are unanswered, by the members' rule. Its gain on a cluster is not measured. Two more changes were proposed, and [built in a simpler form](filling-replicas.md):

1. Balance by the part of the latency that a node's own load causes, without the barrier's round, which the node would report. Members then shed reads until their threads answer promptly.
2. Judge a replica's barrier against those of other replicas, not against the fastest member's.

Until then, a pool of replicas with its own port takes reads off the members by construction. That was not run at this size either.

## What the tests found

- A learner has no reports from other learners, and took them for replicas at seqno 0, so it kept its whole log. The test of a full copy noticed, because the joiner needed none.
- A replica that returned from a long outage asked for the view before it had measured its lag, and blocked account statements while it caught up.
- Seeds 1,000,000,000 to 1,000,000,599 passed at their first run, after three arrays of 64 in the simulator were enlarged.

## Question for a second run on 25 machines

The reservations' queue, the replicas' barrier rounds and the routers' balancing have changed since twenty replicas lowered the capacity, and only a model says that they now raise it. Do they, on 8 cores each, and does the cluster reach a million reads a second?
Twenty-five such nodes do not fit one machine, and their 40,000 connections need twenty more for routers and clients.

## Second run on 25 machines

948a54fa, in a closed loop with 33 reads for a write, one run for each number of connections. In the first, half of the replicas were killed at 150 s and the rest at 205 s, without an election. The second had one election.
No request failed, and every answer was checked. The hosts withheld up to 3 cores of a node and 5 of a client. The first run's reads are its commits times 33.

| Connections | 40,000 | 40,000 | 40,000 | 90,000 |
|---|--:|--:|--:|--:|
| Replicas | 0 | 10 | 20 | 20 |
| Writes/s | 17,300 | 21,800 | 22,400 | **31,866** |
| Reads/s | 571,000 | 719,000 | 739,000 | **1,050,919** |
| Statements/s of the median member; replica | 169,000 | 44,000; 79,000 | 16,000; 41,000 | 16,000; 67,000 |
| Idle cores of the median member; replica | 1.0 | 2.3; 2.2 | 3.0; 2.4 | 2.3; 2.1 |
| Routers' failover moves/s | 80 | 340 | 520 | 1,100 |

With 40,000 connections the loop was bound by latency, not by any node: 40 ms a read. With 90,000 the median client's read took 67 ms and its write 284, with a p99 of 650.
On two sampled replicas a barrier's round took 40 to 44 ms, against 15 to 19 on the members, and apply another 10 to 17.

So a replica added at least 24,000 reads a second, which is 0.21 of what a member serves alone, not the 0.8 of the target. The writes nearly doubled meanwhile, and every node applies them all. No run found the replicas' own limit.
