# A UNION between anchors removed the duplicates of a recursive step

Found by an independent test of queries. `anchor UNION anchor UNION ALL step` counted a part that two products need only once.

## Cause

Any `UNION` in the chain made the whole recursion distinct.

## Fix

Only a `UNION` that precedes a step does. One between anchors applies to the anchors up to it. Chains without recursion already
did so.

## Tests

`RecursiveUnionTest`, with the results of MySQL 8.4.

## Cost

A recursion that ended only through the wrong removal now reaches `cte_max_recursion_depth`, as in MySQL. Speed was not measured.
