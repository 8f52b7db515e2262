# Statements that remove duplicates deleted every copy

Found by an independent test of queries. Deleting all rows but those with `ROW_NUMBER() OVER (PARTITION BY email ORDER BY created)
= 1` left 321 of 500 addresses. Two uses of one common table expression gave a row two ranks.

## Cause

A join or `IN` test starts with index lookups that are pushed into the nested query, and switches to a hash table of a full
evaluation. The two read tied rows in different orders. Each use of a common table expression was also planned for its own
columns.

## Fix

`Relation.dependsOnRowOrder` names the queries whose rows depend on ties. An uncorrelated one is evaluated once: as a derived
table, view or `IN` subquery by `MaterializedRelation`, which still passes on conditions on constants, and as a common table
expression into rows that all uses share. The `IN` subquery without a derived table was not in the report, but lost rows too.

Breaking ties by all columns instead would keep the lookups, but cannot serve `ANY_VALUE`, or uses that read different columns.
Two uses of a view remain two evaluations, as in MySQL. A correlated query is evaluated for each outer row.

## Tests

`TieBreakingTest`.

## Cost

A join can no longer look up single partitions or groups of such a query: it is evaluated whole, with all its columns, and
buffered, even if its order is unique. Speed was not measured.
