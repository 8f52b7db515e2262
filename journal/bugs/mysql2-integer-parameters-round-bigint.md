# Integer parameters of mysql2 rounded BIGINT values

**Found by** an independent test of the drivers.

**Symptom.** With `execute()` of mysql2, `SET owner_id = COALESCE(?, owner_id)`, `CASE WHEN id = ? THEN ? ELSE owner_id END` and
`owner_id + ?` stored 1234567890123456768 for 1234567890123456789, also in rows that the statement should have left alone. `LIMIT ?` gave 1210.

**Cause.** The response to COM_STMT_PREPARE described every parameter as VARBINARY. mysql2 sends a number as an integer only if its
parameter is reported as one, and otherwise as a DOUBLE, which made the whole expression a DOUBLE.

**Fix.** A statement is first planned without values. `ParameterDerivation` then gives each placeholder the type of the operands beside it,
of its assigned column, or of a row count, and passes that type down through arithmetic, `CASE`, `COALESCE` and the like. The response reports these types.
They are derived again with each new plan, so they follow schema changes and need not move with a session.

**Compared** with MySQL 8.4 through mysql2: about 150 statements, each with up to nine values of several wire types. Remaining differences:
a DECIMAL result is not padded to 30 fractional digits; arguments of most functions are reported as VARCHAR; a number beside a date in `COALESCE`
gives a string; a string with a fraction beside a YEAR, BIT or DATE in arithmetic is not truncated. MySQL too computes with a DOUBLE when mysql2 sends a number beside a DECIMAL.

**Tests.** `ParameterProtocolTest.preparationReportsTheDerivedTypes`, `PreparedParameterTest`.

**Cost.** When a prepared statement's plan is replaced, it is planned twice instead of once. Not measured.
