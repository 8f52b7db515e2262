# The subquery of a client's `SET` read the snapshot

**Found by** an independent test (`set_subquery_reads_snapshot`). At `REPEATABLE READ`, `SET @n = (SELECT ...)` followed by an insert sold a seat twice. Release 0.4.0 has the bug.

**Cause.** A client's `SET` and `DO` had the lock policy of a query. On MySQL 8.4, after another session has changed the row:

| Form | Reads | Locks |
|---|---|---|
| `SET` of a user or system variable, `DO`, an argument of `CALL`, each also through `EXECUTE` | The latest row | Shared, at every level and in `READ ONLY` transactions. With autocommit it waits for a writer. |
| The same through a function with `RETURN (SELECT ...)` | The latest row | Shared |
| The same through a function with `SELECT ... INTO` | The snapshot | None |
| `SELECT ... INTO @n`, `VALUES`, a function in a `SELECT` | The snapshot | None |

**Fix.** [The rule for procedures](procedure-condition-reads-old-snapshot.md), `Plan.needsCurrentReads`, now holds for a client's statements too. Two things that worked had to keep working:

- A `SELECT` statement in a function that such an expression calls keeps the policy of a query. That rule was [too wide](nested-function-in-set-reads-snapshot.md).
- A report in a `READ ONLY` transaction never got 1213. With the policy of a write it would lock the rows of a large sum, and fail whenever an earlier result had changed.
  Its `SET` therefore remains a query, which takes a barrier and advances the snapshot if the earlier reads permit that. Otherwise it reads the snapshot, as the default level does.

The other levels are unchanged. `SERIALIZABLE` certifies the read, and `READ COMMITTED` takes a new snapshot, without InnoDB's shared locks.

**Test.** `ExpressionReadTest`.

**Cost.** At `REPEATABLE READ`, such a statement takes a barrier unless it is the first of its transaction, and locks its rows above 1,000. A transaction has one snapshot, so if it has already
returned a row that has changed since, the statement gets 1213 where MySQL returns the new value. That is `write_fails_for_changed_source`, and the former expected failure is now one of its cases in `WriteSourceTest`.
