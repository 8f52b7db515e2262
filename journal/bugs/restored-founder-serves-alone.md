# A restored founder serves alone

**Found by** the design work on [unconfirmed members](../unconfirmed-members.md). Still open. `SimulatedRollbackTest.restoredFounderDoesNotServeWhileTheLaterMembersAreUnreachable` reproduces it, and is expected to fail:
one member grows to three, the founder reboots from a snapshot of before the growth with its first `blipdb.toml`, and the others are down. After 2 s it starts an epoch without their commits.

**Why no fix is possible.** Compare two runs from the moment of the snapshot.

1. The single node loses power and starts again.
2. The cluster grows and commits, the founder's machine is restored, and it starts while no later member reaches it.

The founder has the same disk, the same files, no witness and no messages in both, so it acts alike. The first run must resume by itself (promise 9), and the second must not. Whatever the growth writes on
that machine is undone by the restore. The same holds for all members of any earlier configuration that are restored together, such as three of a cluster that has grown to seven.

| Option | Why not |
|---|---|
| Require `confirm-disk` after each reboot of a single node | It breaks the first run, for every such node, and does nothing for three restored members of seven. |
| A marker beside `blipdb.toml` | By default the data directory is in that directory, so one snapshot holds both. |
| Wait longer than 2 s | The others may be down for any time, and each reboot of a single node would pay for it. |

**What protects.** The witness, unless the machine rebooted; a `blipdb.toml` that lists a later member; any later member that is running and can connect. A founder that has served alone stops when it hears of a commit that it lacks.
For several founders, see [their own bug](restored-founders-split-cluster.md).

## Closed

The second run is refused: a single member grows only with `--confirm-no-earlier-snapshots`. See [limited growth](../limited-growth.md), and `SimulatedGrowthLimitTest`. A growth that an earlier release made stays an assumption.
