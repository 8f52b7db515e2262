# A view's subquery reads an outer column after its own is renamed

**Found by** an independent test of the operator's tools, while checking the fix of [added columns](view-columns-rebind.md).

**Symptom.** A view has `WHERE seat_id IN (SELECT seat_id FROM sale)`. After `sale.seat_id` is renamed or dropped, it lists every seat. MySQL gives error 1356.
The argument of an outer aggregate in a subquery is also resolved again, and gives 1111 once the subquery's table has a column of that name.

**Cause.** `ViewNormalizer` qualifies the columns of joins and outer references, but not those of a subquery with one table.

**Fix.** It qualifies the columns of every block that has an outer one, and the arguments of outer aggregates.

**Test.** `NameResolutionComparisonTest.viewFailsAfterAColumnOfItsSubqueryIsRenamed` and `addedColumnDoesNotChangeAView`.

**Cost.** Views of earlier releases keep their text until they are created again.
