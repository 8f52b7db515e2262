# ADD COLUMN changed the rows of a view

**Found by** an independent test of the operator's tools.

**Symptom.** After `ALTER TABLE sale ADD id`, a view with `NOT EXISTS (SELECT 1 FROM sale WHERE seat_id = id)` listed sold seats. A `NATURAL JOIN` lost its rows.
A join's unqualified column became error 1052, which also failed every dump of the database.

**Cause.** The stored query kept unqualified names and `NATURAL`, and each use resolved them again.

**Fix.** `CREATE VIEW` qualifies the columns of joins and outer references, and replaces `NATURAL` with `USING`. A rewritten select item keeps its label as an alias.

**Test.** `QueryComparisonTest.addedColumnDoesNotChangeAView`.

**Cost.** `SHOW CREATE VIEW` shows the rewritten text. Views of earlier releases keep their text until they are created again.
That remains as the [known issue](../README.md#known-issues) `view_columns_rebind`.
