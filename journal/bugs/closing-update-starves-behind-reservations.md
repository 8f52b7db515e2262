# A sale could not be closed while buyers kept arriving

Found by an independent test (`closing_update_starves_behind_reservations`), before any release had the bug. `SET status = 'closed', version = version + 1` still waited after 20 s with a timeout of 5 s, and 1,889 later sales had passed it.

## Cause

The delta changed a column that the buyers' reservations had read, so it waited for the last of those. A wait for an escrow holds up nobody, so each check found new reservations. Unlike a wait for units, no falling stock ends it.

## Fix

A delta that conflicts only with column reads restarts and locks the row, so later sales queue behind it. `HotCounterTest.laterSaleDoesNotPassADeltaThatChangesItsCondition` shows it.
