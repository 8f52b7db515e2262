# An upgrade cancels a running schema change (open)

**Found by** an independent comparison of the manual with that of release 0.2.0, which promised that another node continues any change. It was not run on real nodes.

**Symptom.** A node of an earlier release starts a long `ALTER TABLE`, and the other nodes are upgraded meanwhile. When that node stops, none continues the change.
Other DDL on the table waits, and at cluster version 4 the change is cancelled. The table keeps its old definition.

**Cause.** A restored cluster [must not finish the changes of its backup](restore-finishes-later-schema-change.md). An earlier release records no cluster id,
so a node [takes each such change that precedes its start](upgrade-abandons-schema-change.md) for one from a backup.

**Not fixed.** A restore or recovery could mark the pending changes instead. That was not tried.

**Test.** `DefinitionKnownIssuesTest.upgradedNodeContinuesAChangeThatPrecedesItsStart`, an expected failure.

**Narrowed** by [one version at a time](../one-version-at-a-time.md). Rolling upgrades start from 0.3.0, whose changes record their cluster and are continued. What remains is a change of
0.1.0 or 0.2.0 that is pending at the full stop. Its client has lost the connection by then. A marker in the restored cluster's id would be right only with some probability,
and one in the origin's data directory does not reach the members that copy its store.
