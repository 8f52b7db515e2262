# A prepared statement ignored the session's later strictness and character set

**Found by** an independent test of the router.

**Symptom.** Prepared under `sql_mode = ''` and executed in a strict session, an `INSERT` truncated its value. Prepared under latin1 and executed after `SET NAMES utf8mb4`, it stored `?` in a BLOB.

**Cause.** Each execution was planned with all the settings of the preparation.

**Fix.** An execution takes its strictness from the session, and its string parameters take the connection's current character set. Within one character set they keep the literals' collation,
with which they would otherwise conflict. A string whose [derived type](mysql2-integer-parameters-round-bigint.md) is binary is converted back to the bytes that the client sent,
whatever the client and connection character sets are. The other flags of `sql_mode` that affect planning stay those of the preparation; those that affect evaluation were always current.

**Tests.** `PreparedParameterTest.executionHasTheCurrentStrictness`, `binaryColumnGetsTheClientsBytes`.

**Cost.** A change of the session's settings makes the next execution look its plan up again. Not measured.
