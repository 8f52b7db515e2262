# A declined cursor makes a driver lose the first row

**Found by** a design review (`vertx_cursor_loses_row`). The Vert.x client returned 0, 9 and 99 of 1, 10 and 100 rows without an error.

**Cause.** A requested cursor was opened only for a result above 128 KiB. Vert.x takes the packet after the column definitions for the cursor's opening, whatever it is.

**Fix.** A cursor opens when the result starts, and a small result stays in memory. Without memory the statement gets 1041. Only libraries that are known to accept rows instead, by their `_client_name`, still get a small result
at once, which keeps their routed sessions movable. That fact travels with the session's capability flags; a session that 0.4.0 exported lacks it, and gets cursors.

**Test.** `CursorTest.unknownDriverGetsACursorForAnyResult` failed for every result below 128 KiB.

**Cost.** A routed session of any other driver cannot move between the execution and the last fetch of a small result, as was true of a large one. Such a query takes a second round trip, as on MySQL.

**A regression of the first fix**, found by an independent test (`waiting_cursors_exhaust_statement_memory`): each cursor reserved its 640 KiB before its statement waited for row locks, so 186 waiters took all statement memory.
It now reserves that when it needs its file. `CursorTest.cursorsOfWaitingStatementsNeedLittleMemory` covers it.
