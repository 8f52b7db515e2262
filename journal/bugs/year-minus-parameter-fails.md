# A number of mysql2 could not be subtracted from a YEAR or BIT

**Found by** an independent test of the derived parameter types, whose change had caused it.

**Symptom.** `season - ?` with 2030 gave 1690 instead of -6.

**Cause.** The parameter was reported as BIGINT UNSIGNED, so mysql2 sent an integer. MySQL reports YEAR or BIT.

**Fix.** An operand keeps these types.

**Test.** `ParameterProtocolTest.preparationReportsTheDerivedTypes`.

**Cost.** Not measured.
