# A function below another function's `SELECT` read the snapshot

**Found by** an independent test (`nested_function_in_set_reads_snapshot`). At `REPEATABLE READ`, `IF NOT is_sold() THEN INSERT` sold a seat twice if `is_sold` ran `SELECT count_sales() INTO n`.
Release 0.4.0 sells it once in a procedure, and twice after a client's `SET`.

**Cause.** [The fix for `SET`](set-subquery-reads-snapshot.md) gave a function's `SELECT` the lock policy of a query for its whole execution, and so to the functions that it calls.

We compared 13 callers with 57 function bodies, nested up to three deep. One rule explains all 741 results of MySQL 8.4: a read uses the snapshot if the statement that names the table
is a `SELECT` or cursor, or if the statement that invokes the outermost function or trigger is one. Statements in between do not matter.

| Caller of the outermost function | Statement that names the table | MySQL | 0.4.0 | Before the fix for `SET` | Now |
|---|---|---|---|---|---|
| A client's `SELECT` | Any | Snapshot | Snapshot | Snapshot | Snapshot |
| A procedure's `SELECT` | Any | Snapshot | Latest | Snapshot | Snapshot |
| A client's `SET` or `DO` | `SELECT`, cursor | Snapshot | Snapshot | Snapshot | Snapshot |
| A client's `SET` or `DO` | Other | Latest | Snapshot | Snapshot | Latest |
| An argument of `CALL`, a procedure's `IF` or `SET`, a write, a trigger | `SELECT`, cursor | Snapshot | Latest | Latest | Latest |
| The same | Other | Latest | Latest | Latest | Latest |

**Fix.** Below a client's `SET` or `DO`, each statement of a function chooses its own policy: that of a query for a `SELECT`, and otherwise that of the client's statement.
Below a `CALL`, a function reads like the statement that calls it again. MySQL's rule would let a procedure that sells a seat once on 0.4.0 sell it twice (the fifth row).

**Test.** `ExpressionReadTest`.

**Cost.** In the fifth row, a transaction that has already returned a row that has changed since gets 1213, as in 0.4.0, where MySQL returns the old value.
