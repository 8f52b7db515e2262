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
