# A replica kept the next cluster version from starting

`RollingUpgradeTest` with replicas found it: after the last members of 0.4.0 had stopped, the upgraded ones stayed at version 5, and so served nobody.

## Cause

The sequencer required a heartbeat with the new version from each session of the view. A replica has a session but sends no heartbeat, whatever its release. No earlier upgrade could have a replica.

## Fix

Only the sessions of members count. A replica of 0.4.0 cannot apply the entry of version 6, so it answers nothing that follows. `MembershipPlannerTest` has the case.
