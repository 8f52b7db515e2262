# ADD COLUMN changed the rows of a view

**Found by** an independent test of the operator's tools.

**Symptom.** After `ALTER TABLE sale ADD id`, a view with `NOT EXISTS (SELECT 1 FROM sale WHERE seat_id = id)` listed sold seats. A `NATURAL JOIN` lost its rows.
A join's unqualified column became error 1052, which also failed every dump of the database.

**Cause.** The stored query kept unqualified names and `NATURAL`, and each use resolved them again.

**Fix.** `CREATE VIEW` qualifies the columns of joins and outer references, and replaces `NATURAL` with `USING`. A rewritten select item keeps its label as an alias.
An `ALTER TABLE` that changes the column names of a table first does the same to the valid views of earlier releases that name it.

**Test.** `QueryComparisonTest.addedColumnDoesNotChangeAView` and `UpgradeKnownIssuesTest.addedColumnDoesNotBreakAViewOfAnEarlierRelease`. Eleven views with joins, subqueries and unions
also kept their rows on real nodes that were upgraded from 0.1.0 and 0.2.0.

**Cost.** `SHOW CREATE VIEW` shows the rewritten text. Such an `ALTER TABLE` plans those views.
