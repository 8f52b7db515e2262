# A view's subquery reads an outer column after its own is renamed

**Found by** an independent test of the operator's tools, while checking the fix of [added columns](bug-view-columns-rebind.md). Still open.

**Symptom.** A view has `WHERE seat_id IN (SELECT seat_id FROM sale)`. After `sale.seat_id` is renamed or dropped, it lists every seat. MySQL gives error 1356.
The argument of an outer aggregate in a subquery is also resolved again, and gives 1111 once the subquery's table has a column of that name.

**Cause.** `ViewNormalizer` qualifies the columns of joins and outer references, but not those of a subquery with one table.

**Test.** `DefinitionKnownIssuesTest.viewFailsAfterAColumnOfItsSubqueryIsRenamed`, which is expected to fail.
