# A number parameter beside a date became text

**Found by** an independent test of the derived parameter types.

**Symptom.** `COALESCE(?, day)` with 20240105 returned `20240105`.

**Cause.** Only strings were converted to their derived types.

**Fix.** `ParameterConversions.convertNumber` converts a number whose derived type is temporal. A date with a zero month or day stays a number.

**Tests.** `QueryComparisonTest.numberParameterBesideADateIsADate`, `parameterOfAConditionalIsConvertedForItsReader`.

**Cost.** None expected.
