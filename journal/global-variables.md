# SET GLOBAL acts on the cluster

## Problem

`SET GLOBAL` changed one node until its restart. An application that set `sql_mode` or `time_zone` got it on a third of its connections, no
default could be set for good, and after `read_only = ON` the other nodes accepted writes and an open transaction committed.

## Options

None but the last was built.

| Option | Why not |
|---|---|
| Keep `SET GLOBAL` local, and add `SET PERSIST` | Programs written for one server use `SET GLOBAL`, and an operator who freezes writes with it loses data. |
| Cluster-wide until every node has restarted | Closest to MySQL. But a rolling upgrade would then lift `read_only` at a moment that nobody chose, and each value needs a list of processes. |
| Cluster-wide and stored, like `SET PERSIST` | Chosen. |

A script that repeats the statement on every node keeps working. One that relied on a restart, or on `read_only` for a single node, does not, and
the changelog says so. The two variables of the slow log stay local, since the first release documented that use and they change no answer.
With no restart to wait for, `RESET PERSIST` takes effect at once.

## read_only

The values are catalog rows, and a node applies them when it loads a catalog version. A node that is behind would still admit a commit. Having
every writeset certify the `read_only` row would add a key to each of them. Enabling it rewrites every table descriptor instead, which writers
certify already, so the cost falls on the one statement.

Reading a variable takes no barrier, because monitors do that during blips. `SET GLOBAL` waits up to a second for the reachable nodes to apply it.
