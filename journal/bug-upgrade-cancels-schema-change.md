# An upgrade cancels a running schema change (open)

**Found by** an independent comparison of the manual with that of release 0.2.0, which promised that another node continues any change. It was not run on real nodes.

**Symptom.** A node of an earlier release starts a long `ALTER TABLE`, and the other nodes are upgraded meanwhile. When that node stops, none continues the change.
Other DDL on the table waits, and at cluster version 4 the change is cancelled. The table keeps its old definition.

**Cause.** A restored cluster [must not finish the changes of its backup](bug-restore-finishes-later-schema-change.md). An earlier release records no cluster id,
so a node [takes each such change that precedes its start](bug-upgrade-abandons-schema-change.md) for one from a backup.

**Not fixed.** A restore or recovery could mark the pending changes instead. That was not tried.

**Test.** `DefinitionKnownIssuesTest.upgradedNodeContinuesAChangeThatPrecedesItsStart`, an expected failure.
