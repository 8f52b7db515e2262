# An invalid date parameter was equal to NULL

**Found by** an independent test of the derived parameter types, whose change had caused it.

**Symptom.** `sold <=> ?` with `'soon'` matched the rows with NULL.

**Cause.** The string became NULL before the comparison.

**Fix.** For `<=>` it becomes a value that no column can hold, with a warning.

**Test.** `PreparedParameterTest.stringTakesTheTypeOfItsContext`.

**Cost.** Not measured.
