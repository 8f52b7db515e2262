# A quotient of a parameter had too few digits

**Found by** an independent test of the derived parameter types, whose change had caused it.

**Symptom.** `ROUND(? / price, 8)` with `'1'` gave 0.8696 instead of 0.86956522.

**Cause.** A decimal parameter had its value's scale, and a quotient has four more digits than its dividend. In MySQL the parameter has scale 30.

**Fix.** A decimal parameter within a dividend has scale 30. Other operands keep their scale, so that sums and products are not padded.

**Test.** `PreparedParameterTest.stringTakesTheTypeOfItsContext`.

**Found with it.** `AVG(price * ?)` had too few digits for the same reason. The argument of `AVG` now counts as a dividend.

**Cost.** Not measured.
