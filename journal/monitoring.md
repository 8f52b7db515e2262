# Monitoring what clients experience

## Problem

A review of release 0.1.0 against real incidents found that its reports were wrong in the operator's favour. A 43 s outage "cost 98 ms", because only
commits that ended were timed, and during an outage requests wait at the read barrier or are refused. A node that was down for 45 s had a "blip of 10.4 s",
because its symptoms ended with its eviction. Overlapping blips of two members had one duration. A stalled disk had lag 0, because a member applies
what a quorum has synced.

## Design

- **Measure at the connection**, from reading a request to the end of its response. The statement layer was the alternative, but it misses the overload queue
  and requests whose connection ends. Time in the socket buffer during the node's own pause is still invisible, so such a report says so.
- **One blip per member**, and one for all links. One per link would give dozens of lines for a star cut of nine nodes. The peers of an isolated node start no blip,
  or each isolation would be a line for every member.
- **A blip takes over the last second of samples.** Lag is recognised after 500 ms, and by then the election and its slow requests are over.
- **Progress is judged against the highest durable seqno**, not the committed one, which stops when a quorum's disks stall. If all stall, no member is behind, so
  broadcasts that wait 500 ms without a commit are a symptom too.
- **Members exchange their traffic** on a group channel. The browser cannot ask the other admin ports, which a firewall or proxy may hide.
- **Old views are left off the timeline.** The log has no times, and adding them for a display would change its format.

## Check

Three nodes in network namespaces, a router and an on-sale at 150 transactions/s, on an overloaded machine. One run each.

| Injected | Reported |
|---|---|
| The sequencer's volume frozen for 5.4 s | `stalled disk [db3] for 5.3 s`, slowest 99 ms, 1 election |
| db2 cut off for 15.7 s, on db1 | `unreachable [db2] for 15.8 s, not in view [db2] for 0.5 s`, slowest 138 ms |
| The same, on db2 | `isolated` 15.9 s, `unable to commit` 9.4 s, `refusing requests` 6.5 s, refused 20, slowest 9,831 ms |
| Two of three volumes frozen for 3.4 s | `unable to commit [db1] for 3.2 s`, slowest 3,310 ms; one of the two members was only called `lagging` |

The first version of the page let the isolated node go on naming itself as sequencer, since it could reach itself.

## Digests

MySQL hashes every statement's tokens. Here a statement already has a shared plan, which keeps a reference to its digest, so only planning computes a text. In a
loop on four threads that share one digest, the counters took 20 to 30 ns of CPU a statement, and the request histogram with its two clock reads 85 to 95 ns.
The effect on a cluster's capacity was not measured. A general cache would not do as the table, because executions never touch it, and it could not tell which digests are in use.

## Archive

It fell from 185 to 82 MB. RocksDB's jar alone had 85 MB of libraries for 14 other platforms. The rest came from BoringSSL's other platforms, the runtime's unused modules and the class
data archives that ZGC cannot map. The jars are trimmed when packaging, not by a Maven classifier, so a checkout still builds on any platform.
