# A string parameter beside a DECIMAL or BIGINT was computed as a DOUBLE

**Found by** an independent test of the drivers.

**Symptom.** `SET price = price * ?` with `'1.5'` stored 1.72 for 1.15, where MySQL stores 1.73. `serial + ?` with `'1'` rounded a BIGINT, and `LIMIT ?` with `'1'` gave 1210.

**Cause.** A parameter had the type of its value, like a literal.

**Fix.** `ParameterConversions` converts a string to the [derived type](mysql2-integer-parameters-round-bigint.md) before the plan is chosen, also for
`EXECUTE ... USING`. Numbers are converted at once, so guarded deltas and index ranges see plain numbers. A conversion that can warn, or that needs the time zone, is a
`DeferredValue`, which runs within the statement; its warning is repeated for each evaluation, where MySQL gives one. A string that is assigned directly is left to its column.

**Found with it.** An invalid date compared with a date column gave 1525 like a literal; it is now NULL with a warning, as in MySQL.
A zero date or 2024-02-31 is compared under every `sql_mode`, and a string beside a binary string in a bitwise operation is bytes.

**Tests.** `PreparedParameterTest.stringTakesTheTypeOfItsContext`, `stringThatIsNoNumberFailsAStrictWrite`, `derivedTypeFollowsASchemaChange`.

**Cost.** One copy of the parameter array for each execution. Not measured.
