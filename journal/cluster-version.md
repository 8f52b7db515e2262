# The cluster version

## Problem

Every node certifies every writeset by itself. If a later release changed a certification rule, the size of the window or a sort
key, then during a rolling upgrade two nodes would reach different verdicts. Each format had its own version byte, but nothing
said which rules apply at a seqno, and the peer handshake refused every version but its own, which rules out a rolling upgrade.
The first release cannot be changed afterwards, so it must already do its half.

## Options

Only the chosen one was built.

| Option | Assessment |
|---|---|
| A version in each writeset alone | The origin does not know what the other members can run, and the window's rules span writesets. |
| A replicated row in the catalog | It cannot gate the group's own formats, and is unreadable until the store is. |
| A field of the membership entry (chosen) | It is in the total order, and already travels with every flush, full copy and backup. |

## What version 1 does

- The version is the first field of a membership entry, and is checked before the rest is decoded. That one check covers the log at
  start, entries from peers, the store's position, full copies and backups. A forced recovery keeps the version.
- The handshake starts with the sender's supported range, and any overlap is accepted.
- Heartbeats carry the range too, so the sequencer knows it for members that it reaches only through a relay.

Nothing raises the version. That can happen only once every member runs a later release, so the code belongs to that release.

## Version 2

The uncertified deletion of a released keyspace is safe only if every node validates table descriptors when it advances a snapshot
(see [the lost update](online-schema-changes.md#a-lost-update-across-a-table-copy)). That changes no format or verdict, so the origin
decides by the ranges in the heartbeats, the log stays at 1, and a downgrade remains possible. A member that is outside the view and
was never heard does not count, or one dead machine would make `DROP INDEX` fail under load.

That gate was removed with version 3: no release ever supported only version 1.

## Version 3

1. The release supports 1 to 3, and writes every format and decides every writeset as version 1 while the delivered membership says 1.
2. The sequencer appends a membership with version 3 when it hears every member that the log lists, and all advertise it. The first plan
   was an operator's command, since the entry ends the possibility of a downgrade. It lost because the fixes that depend on version 3
   would stay off in every cluster whose operator did not read the changelog. Keeping one node on the old release keeps the way back open.
3. The entry is delivered as a `VersionChange`, and the certifier switches at its seqno. The store's recovery point starts with the version,
   in the byte that was its format version. Reading it from the group's resume point would be wrong: that point is before the store's
   seqno while a fragmented message is incomplete, and the entry is not delivered again.
4. A node whose log has the entry advertises 3 to 3, so an earlier release is refused at the handshake, with a message in that release's log.

`VerdictStabilityTest`, `CollationTest.storedSortKeysOfVersion1NeverChange` and the data directory fixture fail if version 1 changes by accident.

A rolling upgrade of three real nodes from 0.1.0, with one node taken back and forth first, ran under a sequential writer. The version stayed 1 until
the last node had restarted. None of 539 acknowledged rows was missing, the replicas were identical, and no node logged a warning.

## Version 6

It changes the verdicts of large writesets and the order of upgrades, but no format of the lock table. So the table stays across the version change, and each rule tests `RuleVersion`. A second frozen table,
as for version 4, would have been a copy of the whole package.

An upgraded member ran no lock maintenance below its own version, because the frozen table had a protocol of its own. At version 5 it must: its peers need its heartbeats, and only it releases the locks of
its earlier process. Enabling all of the maintenance was wrong too. When the last members of 0.4.0 were killed, their eviction started version 6 and at the same moment ended the time for a takeover, so
`RollingUpgradeTest` failed at that step. That time now starts with the version. `VersionChangeTest` has both cases.
