# A move replayed a NULL parameter with another type

**Found by** an independent test of the drivers.

**Symptom.** `SELECT COALESCE(?, price)` ran with a DOUBLE, and later with NULL in a transaction. After the session had moved, `COMMIT` gave 1213 without any conflict.

**Cause.** To save plans, a NULL kept the type of the previous execution. A restored statement has no previous execution, so the replay had other result types.

**Fix.** A NULL has the [derived type](mysql2-integer-parameters-round-bigint.md) of its placeholder, or none. It keeps the previous type only as the whole value of an
assignment, where the type has no effect. Recording the previous types for the move was rejected: stored values would still have depended on earlier executions.

**Test.** `PreparedParameterTest.nullHasItsDerivedTypeWhateverAnEarlierExecutionSent`.

**Cost.** A statement with optional filters, such as `? IS NULL OR a = ?`, has one cached plan for each combination of NULLs that is sent. Not measured.
