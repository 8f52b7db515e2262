# A large writeset passed the lock of its parent

An independent test (`large_insert_ignores_parent_lock`) imported 11,000 tickets while a cleanup job held one of their events with `FOR UPDATE`. The import committed, and
the job's `DELETE` cascaded to its acknowledged rows.

## Cause

A writeset above 2 MiB is searched by the spans of its accesses first. `SharedLockTable` tested a span with the predicate of a single access, which ignores a range of references,
does not count a range as an insert, and accepts a range that the committer holds although an upgrade has passed one of its keys. So such a writeset missed parent locks, `ABSENT` locks
and passing upgrades.

## Fix

From cluster version 6 on, spans have a predicate of their own, which only asks whether another transaction holds any conflicting lock in the range. The accesses then decide.
`LargeWritesetVerdictTest` certifies random writesets on both paths beside random locks, and compares the verdicts.
