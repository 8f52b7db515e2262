# A text parameter of a conditional was converted although it was read as text

**Found by** an independent test of the derived parameter types.

**Symptom.** `IF(price > 0, ?, price)` with `'free'` gave 0, and `CONCAT(COALESCE(?, details))` normalized its JSON.

**Cause.** Each operand of a conditional was converted to the derived type. MySQL does so only if the reader asks for that type.

**Fix.** A placeholder has the usage `TEXT_RESULT` if its conditional is an argument of a function that returns text, or a DECIMAL select item. JSON and text that is no number then stay text.
As in MySQL, `COALESCE` and `IFNULL` always convert to a number.

**Rejected.** Keeping such text in every context: arithmetic on the other branch would use a DOUBLE.

**Tests.** `QueryComparisonTest.textParameterOfAConditionalIsReturnedAsItIs`, `parameterOfAConditionalIsConvertedForItsReader`.

**Cost.** Such a select item is reported as text for that execution, where MySQL sends the text in a DECIMAL column.
