# Limits on an account's statements

A pool gives reports machines of their own, but they can still crowd each other out. `max_execution_time` is no defense: it covers only `SELECT`, and any session can change it.

| Option | Assessment |
|---|---|
| Refuse a statement beyond the limit | Reporting tools open many connections at once, and do not retry. Not built. |
| Count over the whole cluster | Each statement would need a round. The limit protects a machine, so it counts on each node. |
| Wait in arrival order, before the snapshot and the locks (chosen) | A waiting statement holds nothing. |

A session that holds locks never waits, because the running statements may be waiting for it, and no deadlock detection sees the queue. A replay after a move does not wait either: its statements have run before.
The timeout has MariaDB's syntax and MySQL's error, 3024. An account without limits costs each statement one lookup in the local catalog.
