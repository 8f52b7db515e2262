# read_only and READ locks stop no writes during an upgrade from 0.1.0

**Found by** an independent test of upgrades. With one member at 0.1.0, both statements succeeded and writes committed. Afterwards `read_only = DEFAULT` did not clear the node's own value.

**Cause.** At cluster version 1, `LOCK TABLES ... READ` fell back to a snapshot, and `SET GLOBAL` to one node. A reset changed only variables that the catalog stored.

**Fix.** `READ` takes the exclusive lock, which 0.1.0 honours; `READ LOCAL` of the dump programs stays a snapshot. Turning `read_only` or `super_read_only` on is error 1235, because members of 0.1.0 cannot be made to obey it.
A reset also clears a value that was set on the executing node alone.

**Tests.** The three of `UpgradeGuardTest` failed before.

**Cost.** At version 1, a `READ` lock also blocks the reads of other sessions.
