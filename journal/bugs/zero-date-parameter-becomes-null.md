# A zero date parameter became NULL in COALESCE

**Found by** an independent test of the derived parameter types, whose change had caused it.

**Symptom.** `sold = COALESCE(?, sold)` with `'0000-00-00'` matched all rows.

**Cause.** The conversion obeyed `NO_ZERO_DATE` and `NO_ZERO_IN_DATE`, which MySQL does not for a parameter.

**Fix.** A date with a zero part stays text.

**Test.** `PreparedParameterTest.stringTakesTheTypeOfItsContext`.

**Cost.** Not measured.
