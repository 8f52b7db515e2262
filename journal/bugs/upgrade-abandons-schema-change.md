# During an upgrade nobody continued an old node's schema change

Found by an independent test of the fix for restored schema changes. No release had the bug. The last node of release 0.2.0 was killed during its
`ALTER TABLE`. The change stayed pending until that node returned, and other DDL on the table waited.

## Cause

An earlier release records no cluster id, so upgraded nodes treated each of its changes as one that may come from a backup.

## Fix

Only a change that is pending when a node first checks, about 3 s after it becomes ready, can come from a backup. The node continues any later one.

## Tests

`PendingChangeTest.changeThatAnEarlierReleaseStartsLaterIsContinued`.

## Cost

One read at each start. A change that began before all running upgraded nodes had made that read is still left to the old nodes, and [cancelled at cluster version 4](upgrade-cancels-schema-change.md).
