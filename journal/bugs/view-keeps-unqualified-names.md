# ADD COLUMN still changes some views

**Found by** an independent test of the fixes of queries.

**Symptom.** After `ALTER TABLE sale ADD id`, a view with `GROUP BY id HAVING EXISTS (SELECT 1 FROM sale WHERE seat_id = id)` loses its rows.
Over a join, a repeated window or a computed key of `ROLLUP` gives error 1052, and `GROUPING(id)` gives 3602.

**Cause.** [The qualification](view-columns-rebind.md) sees only the names that `BlockScope.bindLocalName` resolves. These are matched with a key or window that is bound already.
A referenced item with [a long label](long-view-label-stops-replica.md) is not rewritten either.

**Fix.** `BlockScope.reportColumns` reports the names of an expression that is not bound again. A derived table's invalid label gets a generated alias first.
The comparison with MySQL also showed that a subquery of `HAVING` without groups must see a column before an alias of its name, which it now does.

**Test.** `NameResolutionComparisonTest.addedColumnDoesNotChangeAView`.

**Cost.** `SHOW CREATE VIEW` shows the rewritten text. Speed was not measured separately; see [the cost of all fixes](../cost-of-fixes.md).
