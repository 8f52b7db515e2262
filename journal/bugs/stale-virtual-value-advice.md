# The error for a virtual column advises a repair that stores a wrong value

**Found by** an independent test (`follower_stops_at_stale_virtual_value`).

**Cause.** After a multi-table `UPDATE` with a trigger, MariaDB logs a virtual column's value from before the trigger. The error advised making the column `STORED`, which then takes that value.

**Fix.** No error or page gives that advice. For an update, the error says that the value can be stale, and how to tell.

**Open.** The stop remains. The event has neither the operands from before the trigger nor a mark of such an update. Accepting a value that equals the before-image's would hide a real difference, such as `JSON_VALUE` of a member that changes from `1` to `true`.

**Test.** `MariaDbFollowerTest.errorForAStaleVirtualValueDoesNotAdviseStoringIt`.
