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

The proxy ends each TCP connection, so it does not show the limit of the send buffer. With Linux's default of 4 MB that is at most 50 MB/s at 80 ms; raise `net.ipv4.tcp_wmem` and `tcp_rmem` for more.

## What the tests found

- A learner has no reports from other learners, and took them for replicas at seqno 0, so it kept its whole log. The test of a full copy noticed, because the joiner needed none.
- A replica that returned from a long outage asked for the view before it had measured its lag, and blocked account statements while it caught up.
- Seeds 1,000,000,000 to 1,000,000,599 passed at their first run, after three arrays of 64 in the simulator were enlarged.
