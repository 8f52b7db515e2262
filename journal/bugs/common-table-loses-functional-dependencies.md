# A valid GROUP BY over a common table expression was refused

Found by an independent test of the fix for statements that remove duplicates. No release had the bug. A query that joined a common table expression
with `GROUP_CONCAT`, `ROW_NUMBER` or `LIMIT` on its key, and grouped by that key, got 1055.

## Cause

The relation that shares the rows among all uses did not report which columns determine others.

## Fix

`ComputedRelation` takes them from its query. That also covers a nested query with `RAND()`, which release 0.2.0 refused.

## Tests

`TieBreakingTest.keyOfACommonTableDeterminesItsColumns`.

## Cost

No format changes. Speed was not measured.
