# A subquery kept the first value of a variable

Found by an independent test of `LOAD DATA`. With `SET venue_id = (SELECT id FROM venue WHERE name = @name)`, every line silently got the first
line's value. `SELECT`, `UPDATE` and upserts did the same with a variable that they assign with `:=`.

## Cause

A subquery without outer columns runs once, and a user variable counted as constant within a statement.

## Fix

A variable that an enclosing block assigns, or that `LOAD DATA` fills from a field, correlates the subquery. In the subquery, a field's
variable is also text now, whatever type it had before the statement.

Rejected: MySQL's rule that any variable makes a subquery uncacheable. `UPDATE ... WHERE id = (SELECT ... @v)` would then scan and lock the table.

MySQL materializes a derived table within such a subquery only once, and can evaluate an `IN` subquery before the first assignment. Here both
see the current value.

## Tests

`WriteDifferentialTest.loadEvaluatesASubqueryForEachLine` and `subqueryReadsTheCurrentValueOfAnAssignedVariable`.

## Cost

Such a subquery runs for each row, as in MySQL. Speed was not measured.
