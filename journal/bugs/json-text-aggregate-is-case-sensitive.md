# An aggregate of JSON text was compared case-sensitively

**Found** during the [fix for plain JSON text](json-text-compares-case-sensitively.md).

**Symptom.** `name = (SELECT MAX(doc->>'$.name') ...)` missed rows that differ in case.

**Cause.** The result of an aggregate, a window function or a key of `ROLLUP` always had the coercibility of a column.

**Fix.** It takes the strongest coercibility of its arguments. As in MySQL, a bare aggregate that is a column of a view or derived table has that of a column.

**Tests.** `QueryComparisonTest.aggregateOfJsonTextIsComparedInTheCollationOfTheColumn` and `groupedTextHasTheCoercibilityOfItsArgument`.

**Cost.** None known.
