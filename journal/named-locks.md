# Cluster-wide GET_LOCK

## Problem

Flyway serializes migrations with `GET_LOCK`. Unlike a row lock, a named lock has no certification behind it, so it must
never be granted twice, and a blip must not take it from its holder.

## Options

| Option | Why not |
|---|---|
| Local to a node | Two migrators on different nodes both proceed. |
| Soft state at the sequencer, like row locks | A handover forgets it, and a paused holder cannot register it again. |
| A replicated row with a lease | Safety would depend on clocks. |
| A replicated row that counts while its member is in the view | Chosen; the only one built. |

Acquiring and releasing are one certified transaction each. Eviction releases a member's locks without a write, and a
member deletes the rows that none of its sessions claims, which covers restarts and commits with an unknown outcome.
Waiters poll the local snapshot every 5 to 25 ms and send nothing until the lock looks free.

## Costs

Waiters are not served in order, and deadlocks are not detected. A holder whose node was paused beyond the eviction timeout
learns of its loss only after the node resumes; the node then closes its connection.

## Two holders after a pause

The node looked for lost locks every 250 ms. In between, a resumed holder's `GET_LOCK` returned 1 from its own count, and its writes could commit
once the node had rejoined.

| Option | Why not |
|---|---|
| Each transaction of a holder reads and certifies its lock rows | A transaction whose snapshot precedes its own `GET_LOCK` would always fail. It also misses table locks, which writers pass without changing the row. |
| A fencing token for the client | MySQL's clients have no way to use one. |
| Count the node's exits from the primary component | Chosen. |

A session remembers that count when it takes its first lock. Each statement compares it after its barrier, and so does each commit. A repeated
`GET_LOCK` and a release take a barrier for that purpose. A session without locks pays one comparison.

## Moving a lock with its session

The row names a connection id, which is unique in the cluster. The new node rewrites the member of a row that still has that id. Any other holder
in between would have replaced or deleted the row, so the takeover cannot hide a gap. The old node keeps the row for 10 s after a session leaves.
