# A text parameter beside JSON failed

**Found by** an independent test of the derived parameter types, whose change had caused it.

**Symptom.** `COALESCE(document->'$.color', ?)` with `'none'` gave 3141.

**Cause.** The string was always parsed. MySQL parses it only where the result is read as JSON.

**Fix.** Text that is no JSON stays text. Valid JSON is still parsed, so it is returned normalized.

**Test.** `PreparedParameterTest.stringTakesTheTypeOfItsContext`.

**Cost.** Not measured.
