# MAX of a TINYINT(1) in a view or derived table was no boolean

**Found by** an independent test of the derived parameter types, whose change had caused it.

**Symptom.** JDBC returned an Integer for such a column, where MySQL's is a Boolean.

**Cause.** It counted as computed. In MySQL's materialized table, MIN and MAX have the declared type of their argument; other expressions do not.

**Fix.** Such a column names its derived table as its origin.

**Test.** `ComputedColumnMetadataTest`.

**Cost.** Not measured.
