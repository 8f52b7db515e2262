# Connection ids and KILL across nodes

## Problem

Ids were random per node, so a driver's `KILL QUERY` through a proxy usually found no connection. A session that a router moves also has to keep
its id. The greeting has 32 bits for it, and a node without a quorum must still greet monitors.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Blocks from a replicated counter | A node that starts without a quorum has no block. The counter also wraps, after 25 days at 1,000 connections a second, under pooled connections that live longer. |
| Member id and a local counter | 25 bits wrap after 9 hours at that rate. The node skips its own open ids, but not those that have moved away. |
| The same, and each node reserves the ids that it hosts at their origin | Chosen. One message a second for each pair of nodes that has moved sessions. |

A reservation lasts for a minute in the primary component, and [survives a restart](bugs/connection-id-repeats.md).

## KILL

A `KILL` through the log would be ordered and reliable, but would fail on a node that is cut off, where cancelling a waiting statement matters
most, and it would still need an answer for "unknown thread". It is a direct message to every member of the view instead, repeated until that
member answers or is evicted. The receiver remembers its answers, because a repeated `KILL QUERY` would interrupt a later statement.
