# A second process of a member ended the wait of REVOKE

An account statement waits until each node of the view has applied it or is evicted, since a node trusts its own catalog for up to 90% of `eviction_timeout` after its last barrier.
The wait knew only member ids. If a member was cut off and a second process started with its configuration, that process's heartbeat or confirmation ended the wait: after 0.55 s in
`SimulatedSuccessorTest`, with an empty disk, copied files or a volume snapshot. Its admission also removed the first process from the view, which looked like an eviction.

| Option | Assessment |
|---|---|
| Admit the successor after the lease, as for [replicas](../independent-test-of-replicas.md) | A reboot looks the same, so every quick reboot and each start of a whole cluster would serve, and be confirmed, 10 s later. |
| Each node remembers which processes it has heard | A node that restarts, or is cut off during the takeover, never learns of it. |
| The membership records the superseded members (chosen) | It costs two membership entries. Only the rare statements wait, on any node, and a new sequencer restarts the timer. |

A restart with a matching witness holds the same volume on the same machine, so its predecessor has ended, and nothing waits. Neither does a start after a graceful stop or an eviction.

A replica's successor still waits only 60% of the timeout. For 3 s more its cut-off predecessor may accept an old password, for status and cancelling statements only.
