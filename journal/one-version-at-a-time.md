# One version at a time

## Problem

Up to 0.3.0 an upgraded node served clients at whatever cluster version the log had. Each new rule therefore needed a gate and a fallback: 56 uses of a version constant, and about
112 lines with the derived predicates. The fallbacks were wrong answers by design: row locks that excluded on one node only, and a `CREATE TABLE ... SELECT` that showed its empty table.
The lock table had seven gates, and its next rules would have added a third set.

## Decision

A node serves clients only at its own version. Below it, it votes and applies by the released rules, which live in `replication.upgrade`. Version 5 starts once the view holds only
upgraded members. The price is a pause, and a time in which fewer members serve. [Operations](../docs/upgrades.md) has the procedure.

## Freezing the lock table

| Option | Assessment |
|---|---|
| Gates in the live table | What this replaces. |
| A copy of the package `lock` | About 2,200 lines with its indexes, and it would still change with `Access`, `Keys` and the column masks. |
| A table that only decides verdicts (chosen) | It has no events, no optimistic readers and one index, and its own copy of every mask and limit. |

The smaller table is a rewrite, so it could differ from the release. `ReleasedVerdictsTest` applies 24,000 random entries, with views, fences and requests that fill the table, and
hashes the verdicts, the table and the data after every fourth. Its digests come from running the same test on the jars of 0.3.0. They matched at the first run, and each of four
deliberate changes to rarely used rules failed the test. The certifier and the channel registry are not copied; the same digests pin them.

Only granted locks are converted. Every holder at the version change belongs to a process that has ended, so nobody waits. Lock entries of version 5 have a new type byte, because an
upgraded member may send a release in the old format just before the change, and have it ordered after it.

## When the version starts

The earlier rule waited for every configured member. Now the stopped members of 0.3.0 must not count, so the rule is: each session of the view belongs to an upgraded process, and those
are a quorum. Comparing the session matters, since the view admits messages by session.

A member of 0.3.0 stops if it reads an entry of version 5, and the handshake alone does not prevent that: open connections and relays still carry frames. `ReleaseFilter` drops them
in both directions. Its first form took the release from the peer's recorded status. The simulator showed that a restarted member never records one for a refused peer, and then served it the entry.

## Members that linger

A stopping node of 0.3.0 stays in the view until other nodes have taken over its routed sessions' named locks, or for 10 s, and then releases them. During the last step of an upgrade
no node can take them over. From that release's code, every client would wait 10 s, and the holder would lose its lock unless the node happened to leave first.

| Option | Assessment |
|---|---|
| Kill the members instead | It keeps the locks, but everybody waits for the eviction timeout. |
| An operator's command that evicts them | The shortest pause, but the ordinary stop would remain the harmful one, and direct clients would get no drain. |
| Probing their SQL port | A firewall would look like a drain, and end the upgrade early. |
| Evicting them once their traffic reports have ended (chosen) | That release stops them right after its drain, while its resource reports continue. It costs about 2 s to be sure. |

The eviction needs all remaining members of 0.3.0 to have drained, and the upgraded ones to be a quorum.

## Wrong guesses

- Failing every read barrier below version 5 seemed the simplest way to refuse clients. Backups and the archive's time marks need one too, so only transactions are refused.
- Telling routers only that the node drains is not enough. They judge a channel's lag against the best primary one, which would be an upgraded node without clients. It reports itself as not primary as well.
- The first simulation cut the power of one of the three upgraded members, and expected service to resume. A rebooted disk needs confirming, so it resumes only when a fourth member returns.
  The procedure therefore says to upgrade the stopped members at once.

## Measured

Five nodes and two routers shared four cores of a busy machine, with eight clients that sold tickets. The figure is the slowest sale around the version change. Each is one run, and no request failed.

| The last two members of 0.3.0 | Slowest sale, s |
|---|--:|
| Stop, with short transactions | 1.5 |
| Stop, while routed sessions hold named locks | 4.3 |
| Stop, while a transaction stays open and holds a named lock (`drain_timeout` is 5 s) | 9.0 |
| Are killed | 12.5 |

The history check ran 44,683 operations of all its workloads, with schema changes, through such an upgrade with one crash. No routed client got an unexpected error or lost a lock, the longest
gap between routed commits was 2.6 s, and the binary logs of all five members were equal byte for byte. Its three complaints were the direct clients of upgraded members, which get 1047 by design.
