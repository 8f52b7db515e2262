# Connector/J sends a large unsigned parameter as a negative number

**Found by** an independent test of the fixes of queries. **Open.**

**Symptom.** With server-side statements and a `BigInteger` of 2^63 or more, `hash IN (?, 1)` and `hash = COALESCE(?, hash)` miss their row, and `SET hash = IF(id = 1, ?, hash)` gives 1264. Release 0.2.0 does the same.

**Cause.** The driver takes the sign from the type that `PREPARE` reports. MySQL reports these as unsigned. BlipDB reports an operand as signed, and unifies an unsigned column and a literal to DECIMAL.

**Not fixed** because reporting them as unsigned makes the driver [wrap negative numbers](bug-negative-parameter-wraps.md) there without an error. No change was tried.

**Test.** `SqlKnownIssuesTest.parameterAboveTheSignedRangeKeepsItsValue`.
